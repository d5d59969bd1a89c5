# Three small faults of disks and repairs

Each was found by a reading of the code, and shown by a test.

| Fault | Fix | Cost | Test |
| --- | --- | --- | --- |
| One `EIO` that would have passed cost a server its whole store or log. | A read has three tries. | 40 ms more before a bad sector counts. | `diskhealth.TestAReadIsDamageOnlyIfItKeepsFailing` |
| A `segments/` that was removed was not made again until a restart, so nothing was sealed or repaired. | The next write makes it, and marks the missing files for repair. Not if the data folder is gone too, which may be an unmounted disk. | None. | `segment.TestAFolderThatWasRemovedIsMadeAgain` |
| The rate of catching up was divided among all groups, so one follower that was behind got a 25th of it. | It is divided among those that use it. | Callers see the whole rate as soon as one group needs it. | `multiraft.TestAFollowerThatIsFarBehindGainsSteadilyUnlessItIsNeeded` |

A sector that stays bad still costs the store, since nothing says which shard's rows a table held. And a server still stops at its fourth damaged store: going on would mean deleting
what may be a last copy, or filling the disk with them.
