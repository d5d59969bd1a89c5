# Two slow flushes passed for one that had stalled

**Found** by `node.TestActionsGoOnWhileEveryFlushIsSlow`, in about one run of 60. Leaders kept handing over to each other, and a request got no answer.

**Cause.** A stalled leader handed over to any follower that had flushed an entry first. Equally slow disks take turns at that.
It used to need flushes of 400 ms. Each batch of the log had gained a second flush, so 200 ms were now enough.

**Fix.** The leader times each follower from an entry's proposal to its acknowledgement. An heir must have taken at most half as long as the leader's own flush has so far.
If none has, a follower that has caught up is given another entry, since its disk may have recovered.

**What failed.** I first blamed the watch, which times a whole batch. Timing each flush passed 192 runs. But a disk that takes 250 ms then kept its leaders,
and `node.TestAStalledDiskCostsOnlyItsOwnServerItsWork` waited 1 s against its 750 ms. It would also have left the loop at 400 ms.

**Cost.** A stalled leader whose followers need over 200 ms for an entry hands over later, after twice their time.

| | Before | After |
| --- | --- | --- |
| Failures of that test, on a loaded machine | 2 of 120 | 0 of 500 |
| Hand-overs in 20 s, with five real servers and flushes of 380 ms; one run each | 47 | 0 |

**Tests.** `multiraft.TestLeadersStayWhileEveryDiskIsSlow` failed without the fix. `multiraft.TestAStalledLeaderHandsOverToASlowFollower` and `multiraft.TestALeaderHandsOverOnceTheOtherDisksHaveRecovered` guard the hand-overs that must stay.
