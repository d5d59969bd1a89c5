# A second abandonment could go back to a disk that the site had outgrown

**Found** by a reading of the code, and shown by a test of a whole site.
[Survivors that restart](a-sole-survivor-went-on-alone-again.md) wait, and the status says to abandon again. If their disks were old copies, and the site had grown back on servers that they did not know, that lost every later step. Only the manual warned.

**Cause.** Nothing in a data folder can show that it is the latest.

**Fix.** The site already [records its last loss](a-clock-that-went-back-lowered-epochs.md) in its archive, and beside each folder. It now raises that record once every group has three copies again.
While survivors wait, the command reads both records, and is refused if either says that the site grew back from their abandonment. `--old-disks` overrides that, since the later disks may be gone too.
Any later record counted at first. An existing test showed that it can be from another history, which a server has since left.

**Cost.** Such a command waits up to 2 s for the archive.

**Left.** Nothing shows it if the whole machine went back, and the site has no archive, or [that was away as it grew](a-silent-archive-vouched-for-an-old-disk.md). Nor if only some shards had grown back. A record that could not be kept was [a later bug](the-systemd-unit-left-no-place-for-the-record-of-losses.md).

**Test.** `node.TestNoAbandonmentGoesBackUnaskedToADiskThatTheSiteOutgrew`. The operator of the seeded days gives the flag, since old disks are among their faults.
