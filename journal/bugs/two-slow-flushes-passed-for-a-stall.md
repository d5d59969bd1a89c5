# Two slow flushes passed for one that had stalled

**Found** by `node.TestActionsGoOnWhileEveryFlushIsSlow`, in about one run of 60. Leaders kept handing over to each other, and a request got no answer.

**Cause.** Each batch of the log had gained a second flush, but the watch for a stalled disk still timed the whole batch.

**Not fixed.** Timing each flush passed 192 runs of that test. But a disk that takes 250 ms then kept its leaders, and `node.TestAStalledDiskCostsOnlyItsOwnServerItsWork` waited 1 s against its 750 ms. That was taken out.
