# A stand-in skipped the files of keys sealed since its server left

**Found by** a model's test run on real processes.

**How it showed.** Those files stayed on two servers for all of `history_wait`. When both lost their disks, the journals came back whole, and the keys did not.

**Cause.** A stand-in waits with the entries that the absent server is known to hold. Nothing says that of keys, and it waited with them all.

**Fix.** Files of keys never wait. A second count in the map would have said nothing of a server that runs version 5.

**Cost.** A reboot of over 30 s now moves the shard's files of keys that are within the limit on local history: about 200 bytes for a chosen key.

**Test.** `archiver.TestAStandInFetchesEveryFileOfKeys` failed without the fix.
