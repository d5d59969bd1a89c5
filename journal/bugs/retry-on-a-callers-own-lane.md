# After a restore, the Go client's retry on a caller's own lane ran again

- **Found by** a model's test run on real processes.
- **How it showed.** A request with an id and a sequence ended `UNKNOWN`. After a restore the same client retried it, and it ran.
- **Cause.** The client remembered the era of unknown ids, but passed over any with a sequence, and any for a site that it had no link to.
- **Fix.** It remembers them by id and sequence, and dates them by its clock if it knows no era. It dates the later attempts of one call too, where it used to give up. It no longer replaces an earlier time in a UUIDv7 with its own, which reading showed.
- **Cost.** None.
- **Test.** `backup.TestNoRetryThroughTheGoClientRunsAgainAfterARestore`.
