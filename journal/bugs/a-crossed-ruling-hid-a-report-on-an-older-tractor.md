# A crossed ruling hid a report on an older tractor

- **Found by** a model's test run on real processes. It came with [our own fix](a-pending-ruling-lapsed-unseen.md).
- **How it showed.** A `DONE` that disproved a ruling was sent to a tractor of version 5. It got `wrong_state`, and was kept nowhere.
- **Cause.** Version 5 takes any contradiction for the first evidence, and passes on no more. The one that a crossed ruling leaves is no evidence.
- **Fix.** A server leaves that one out of its answers to such a tractor. If the tractor takes an ending from its inbox and records nothing, the shard does.
- **Cost.** Whoever reads the commitment through such a tractor does not see the crossed ruling.
- **Tests.** `relay.TestAnOlderTractorSeesOnlyAContradictionThatIsEvidence`, `shard.TestAnEndingThatATractorTakesForNoNewsReplacesACrossedRuling`.
