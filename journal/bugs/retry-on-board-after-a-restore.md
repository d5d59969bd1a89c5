# After a restore, a dated retry ran again on board

- **Found by** a model's reading of the code.
- **How it showed.** The test below ran the request twice.
- **Cause.** A restore empties a tractor's memory of ids, and the tractor checked no era.
- **Fix.** Before it runs an id that it does not know, a tractor applies `lane.Forgotten` with the era of its chain.
- **Cost.** A program on board whose clock is behind has its dated requests refused for that long after a restore, as at a server. A tractor of an earlier release still runs such a retry.
- **Test.** `edge.TestARetryThroughATractorDoesNotRunAgainAfterARestore`.
