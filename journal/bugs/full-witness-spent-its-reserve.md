# A full witness spent its reserve

**Found by** a model's test run on real processes.

**How it showed.** A full server of five went on logging until its reserve and ballast were gone, and could not restart.

**Cause.** Only replicas asked whether the disk was full.

**Fix.** A full witness takes only the note of a new term or membership, unless the shard [needs it](full-disk-blocked-repair.md). To the leader it is away, which is always safe. Dropping only the entries would not do, since positions alone fill a disk too.

**Cost.** A full witness no longer helps a shard to save. One with under three servers that run and have room says `disk_full`.

**Test.** `node.TestAFullWitnessKeepsItsReserve`.
