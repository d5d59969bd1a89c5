# An older replica could not decide a dispute about keys

**Found by** a model's test run on real processes, which checked [an earlier fix](a-wrong-leader-and-its-copy-sealed-keys-away.md). No release had it.

**How it showed.** Two servers ran version 6, and one bit of a key changed in one of them. The shard stopped in a dispute, though the third replica, of version 5, was sound. `/safe-to-stop` then barred the upgrade that would have ended it.

**Cause.** The slice covered whole generations of keys. Version 5 digests only the rows that a slice names, so it had no voice.

**Fix.** After 2 s of such a dispute, the leader names its rows of those generations in plain slices. Then it hands the lead to its rival, which may have a row that it lacks. The usual verdict follows.

**What failed.** With that alone the shard stayed stopped. Version 5 joins a dispute that it sees in a plain slice, and could never hear it end. So an older server is now sent the digest that it would give itself.
The test then passed, and real processes still stopped. A key that changes in memory is scanned as it now is, but looked up by its old hash, so every digest of names agreed. A replica now looks up each row that it names, and fails its store if that is not found.

**Other designs, not built.** Comparing no whole generations beside version 5 would leave a wrong leader granting used keys. Counting the narrower digest as a voice would decide nothing, since the row is seldom in it.

**Cost.** The shard stops for 2 s, and half a second for each 4,096 keys that are not sealed, once or twice. A row that only the older replica has or lacks is still found only as in version 5.

**Tests.** `archiver.TestAnOlderReleaseDecidesADisputeAboutKeys` failed without the fix. `shard.TestAKeyThatIsScannedButNotFoundIsDamage`.
