# A command that wrote to a full pipe needed a second `SIGTERM`

**Found by** a model's test run, as a lead. On real processes `subject journal`, `feed` and `journal export` all outlasted the first signal.

**Cause.** The signal only ends the command's context, which a write does not heed.

**Fix.** After the signal, a write that takes 2 s fails, and so do all later ones to that stream. The command then ends as usual, with 130, since its output is not whole. A regular file is written as before.

**What failed.** The first test gave both streams one `io.Pipe`, whose mutex stopped simulated time.

**Cost.** A copy and a goroutine for each write to a pipe or a terminal.

**Test.** `cli.TestOneInterruptEndsACommandWhoseOutputNobodyReads`.
