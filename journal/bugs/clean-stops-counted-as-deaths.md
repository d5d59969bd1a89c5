# Clean stops counted as deaths

**Found by** a model's test run on real processes.

**How it showed.** A worker was restarted with `SIGTERM` five to eight times, each time in a sound handler of 12 s. Its subject was set aside for a minute.

**Cause.** A young host runs that handler on trial, and a host that stopped left its trials open.

**Fix.** It withdraws them as it yields each shard's subjects, which puts each count back as it was.

**Cost.** One command for each.

**What failed.** Withdrawing them as the host closes. Test rigs also close a host that they have killed, and the wait for an answer changed how many deaths were counted.

**Test.** `host.TestAHostThatStopsDuringATrialIsNoDeath`.
