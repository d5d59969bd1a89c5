# Replicas trust the leader's reading of sealed keys

**Found by** a reading of the design. **Partly fixed.**

**How it shows.** In a test, a finding that wrongly calls a used key free is applied, and the key is granted again.

**Cause.** Applying reads no file, so that a rebuilt replica need not wait for them. The leader's filters and pages stay in memory for months, and were checked only when read from the disk.

**Fix.** Each line of a filter has a parity byte, and a line that does not match it denies nothing. A page of keys is checked at each use, and read again if it has changed.

**Cost.** A 64th more memory for filters, and one more access for each that a claim tries. It was not timed.

**Left.** A bug in the leader, or a fault after those checks. Only a second replica that reads the files before it votes would catch that. That was not built, since it stops claims whenever two replicas lack a file.

**Tests.** `bloom.TestNoChangedBitMakesAGuardedFilterDenyAHash`, and `segment.TestAPageOfKeysThatChangedInMemoryIsReadAgain`, which failed without the fix. Replicas [now check the reading](replicas-trusted-the-leaders-reading-of-keys.md) too.
