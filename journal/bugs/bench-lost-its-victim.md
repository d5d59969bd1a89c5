# The bench found no server to kill

- **Found by** one run of `TestBenchThroughAKill` under the race detector, at a load of 150. It ended with "no server was reached in time".
- **Cause.** A model's reading, since that run was not repeated: the bench asked which server to kill within the measured time, which was 3 s. The client gives those words for a call whose time is up before its first attempt.
- **Fix.** The bench finds its victim before the clock starts. At the fault it looks again, for half a second at most.
- **Cost.** If that second look fails and the leader has changed, the earlier leader is hit.
- **Test.** `loadgen.TestTheFaultComesThoughTheLeaderIsSlowToFind`.
