# An echo ran out on an older tractor

- **Found by** a reading of the code, and then shown with a real tractor of version 3 on three of today's servers.
- **How it showed.** Its subject lifted every 5 s. A minute after a restore the lifts started again with no ruling, nine in 100 s. A job that waits for a departure would have [lifted twice](a-departure-handed-down.md).
- **Cause.** Such a tractor drops a timer's echo once the wait has used it up. Its entries give no `echo_until_unix_ms`, so the shard's own row ran out too, even if the subject then docked.
- **A wrong guess.** It was thought that no fix was possible, since the tractor fires its own copy of the timer. It does not: the shard fires it, through the inbox. And every release makes a step an echo if the item that it takes is one.
- **Fix.** The shard dates the echo on its own row, which is then spent and not gone. For an older tractor it puts that echo on the fired item. In the same run no lift started, and no step was rejected. After a dock, a ruling and an undock, the lifts went on.
- **Cost.** Such a tractor's timers start only harmless actions until its subject has been docked for a ruling. The shard reads one more row when it fires one.
- **Limit.** If the tractor is upgraded while such a timer waits, its copy has no echo, and nor has the item, so that echo still runs out. Marking the item for every tractor would undo a ruling that waits ahead of it.
  The shard does not refuse that step, since the tractor would lose all later ones. So it no longer checks that a tractor's step has the spent echo of its timer.
- **Tests.** `shard.TestAnEchoDoesNotRunOutOnAnOlderTractor`, `shard.TestATractorThatIsUpgradedLosesNoStepOverAnEchoThatItHadDropped`. `shard.TestAnEchoDoesNotRunOutAsItsTractorIsUpgraded` is expected to fail.
