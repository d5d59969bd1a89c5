# The id that `tessel subject send` made was undated

- **Found by** a model's test run on real processes.
- **How it showed.** The command said that it was safe to send again under its id. After a restore, that ran the request twice.
- **Cause.** The id was random text.
- **Fix.** It is a UUIDv7. The command needs its id before it has reached a server, so it cannot use the era.
- **Cost.** It rests on the machine's clock, like any dated id.
- **Test.** `cli.TestTheIDThatSendMakesIsKnownForOldAfterARestore`.
