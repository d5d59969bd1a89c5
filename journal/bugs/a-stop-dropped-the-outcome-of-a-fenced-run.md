# A stop dropped the outcome of a run that had been fenced

- **Found by** stopping real servers with `SIGTERM` on a starved machine, while an outcome handler took 9 s. One stop in about 40 left the commitment in doubt for good, though its call had succeeded.
- **How it showed.** With the host frozen for 0.2 to 1.2 s within 0.3 s of the signal, 8 of 8 stops did. Version 6 did so in 8 of 8 too.
- **Cause.** The others fenced the silent host's run, which made the doubt. Its report would have ended that. But the stop asked the shard how many releases its run still had, and a fenced run has none.
  So the process ended before the handler had had its second and been cut short, and the report was never posted.
- **Fix.** A stop also waits for the host's own count of outcomes that the shard lacks, which covers every run. The same 5 s after the last call bound it.
- **Wrong guess.** That it came with the rebuilt host. The first test also passed without the fix: after a cut of a second the handler is old enough to be cut short at once.

## Not taken

Neither was built.

| Option | Against |
| --- | --- |
| Wait for that count after every yield | A host that stays has a new run, whose releases keep the count above zero. |
| Cut handlers short when a run is fenced | The report would come sooner, but a stop could still come first. |

## Cost

Such a stop takes up to a second longer. Any other reads one counter for each shard.

The test is `node.TestAStopReportsTheOutcomesOfARunThatWasFenced`.
