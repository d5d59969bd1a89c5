# A second reading of the log, leases and standbys

The changes to consensus, the log, leases, yields and standbys were read again, asking of each what a late message, an old disk, a power cut or a freeze would do.

## Faults

| Fault | How it showed | Fix |
| --- | --- | --- |
| Under gVisor the log was never flushed. A direct write asked for its flush in the request's flags, which gVisor ignores. | After a write of 1 MiB and `SyncData` under `runsc`, `cachestat` on the host gave 256 dirty pages. | The descriptor has `O_DSYNC`, which leaves none. |
| A shard could stop with four of five servers up and no disk lost. A restarted replica passed a [witness's tail](one-round.md) on only if the peer's *lowest* answer lay within it. | `TestATailGoesToAReplicaThatHasCaughtUpSinceItAnswered`. The model missed it, since there any replica may take any tail. | The tail goes to every peer whose answer is short of its end. |
| A server that loses packets could keep a shard for two seconds more. Raft sends `MsgTimeoutNow` once, and then takes no proposal for a second. A replaced link lost it, or an heir that was a pre-candidate ignored it. | `TestASiteRoutesAroundASlowServer/lost_packets_on_3` failed once in 2,024 runs. A stricter copy gave five traces, each with this cause. | The leader repeats it every 50 ms, and a pre-candidate heeds it. The copy then passed 3,688 runs of 3,688. |

`TestAServerThatHasJustStartedLeavesAFailoverToAWarmOne` failed about one run in fifteen, and the test was wrong. It could kill the leader when an entry had reached only one follower.
The cold one then had the longer log, and Raft must elect it. Waiting for that instant's goroutines still left 5 failures in 234. The leader now hears nothing for its last 7 ms, and 317 runs passed.

## Cleared, by reading

- A tail never counts towards the two of three. Nobody hears of its append, and it only continues a log of its own term. `mayKeep` gives up nothing that was vouched for, and a replay rebuilds the same tail.
- A direct write rewrites its first block with the same bytes, as the page cache did. A file system that refuses it gets cached writes and `fdatasync`. No real power was cut.
- A folder's layout is replaced whole, and a wrong one is corrected from the site's map. A server that is stopped before it meets its site still adopts the site's shards, which now has a test.
- A step's longer lease is logged before its host relies on it, and outlasts a yield.
- A load uses a standby only if the shard has its hash. An event that the code cannot read drops the standby.
- The two tests of forgetful disks that now wait 150 ms are as strict as before, and the case with no wait has its own tests.

The model's largest searches still run without tails, so two restarts with two elections are not fully checked with them.
