# An abandonment that had failed took effect when a disk was mended

**Found by** a model's test run on real processes.

**How it showed.** `server abandon --yes` failed, since the survivor's disk was full. The operator chose to mend the lost servers, and freed that disk first. The shard was then forced, 38 s after the command, and lost twelve saved steps.

**Cause.** The ask's age was checked before the list of abandonments was stored, which waits for the disk without limit.

**Fix.** It is checked afterwards too.

**Cost.** None.

**Test.** `node.TestAnAbandonmentThatWaitedForAHungDiskGivesNothingUp`.

**Left.** A disk may also hang in the one write that forces a shard, and that cannot be taken back. The command then says that the server did not say whether it went on.
