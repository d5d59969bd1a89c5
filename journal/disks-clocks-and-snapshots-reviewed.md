# A second reading of disks, clocks, snapshots and access

The code for forgetful disks, founding, descriptors, the site's time, exact snapshots and access was read by someone who had written none of it.
The question at each line was what an old, empty or unpowered disk, a wrong clock or a late message would do there.

## What was found

Each has a test that failed before its fix.

| fault | harm | fix |
| --- | --- | --- |
| A restarted leader took another replica's clock if their last stamps were equal. That replica could lag at an equal stamp, or have stored a batch and not yet timed it. | The shard's clock jumped 60 s ahead in the test, which would end a lease's barrier at once. | They compare log indexes, under the stopwatch's lock. |
| A copy restarted a replica's stopwatch, which still called the gap timed. | An hour's outage was lost, so a stale request could run. | A copy that sets the clock back counts as lost time. |
| The order to force a group had no bound on its age, and nor had the survey before it. | After a freeze, it gave up steps whose disk the operator could by then have brought back. | Both are refused after 10 s. |
| Empty founders ignored `contacts`. | A second site, though the config named a server of the first. | They wait for each contact, and say so. |
| The file that marks a disk as unused was deleted without a flush of its folder. | On one of four founders it was back after a power cut, so a loss of its logs would have passed for the founding. | `Folder.Remove` flushes. |
| A restored server lost power between drawing its site's id and writing its log. | Every shard waited for `abandon --yes`. | It uses the founders' mark. Only its first run still speaks for the group. |
| Slices that share memory lost their capacity in a snapshot. | The next `append` moved a slice, or wrote over another, where the original did not. | Patches keep it. |
| A zone that never changes lost its abbreviation, and a key that embeds a time lost its zone. | Another text; a key that is not found. | The first is kept, and the second gets no snapshot. |
| The descriptor cache did not see `Create` or `ReuseForWrite`. | A held file could come back as another. No caller does that today. | It sees them. |

The two clock faults are shown on replicas with no Raft group. The first needs a window of about a millisecond, and no seeded day has met it.

## Choices

**Waiting for contacts** had been [turned down](two-forgetful-disks.md), since they may be listed before they exist. But that costs a new site one message
and one edit, and the other choice hands out saved positions again. Founders that list no later server still cannot know. A worker that
remembers the site could tell them, but only a server is believed about the map.

**A site of four still waits for its fourth server** after a power cut. Three disks that say its replicas were rebuilt may themselves be old.

**Capacity is kept only where memory is shared.** Keeping it for every slice would add a patch to nearly every snapshot. So a state can still differ
if it takes a pointer into a slice after the snapshot and then appends, or appends over a neighbour that it does not yet overlap. Such code also depends on how Go grows slices.

## Wrong guesses

- That the site's time compares monotonic readings on real machines, and so misses a jump. `systemClock.Now` strips them.
- That a power cut could part a state record from the one that says "emptied". They are in one batch of the log.
- That the unused mark would come back on a site of three. The control group's saves flush the folder there, and the first test passed.

## What was read, with nothing found

- Descriptors: a file keeps its descriptor from a write until a flush succeeds. Pebble's `fcntl` lock is on a file that the cache never opens, and
  Pebble skips its read-ahead hints for `vfs.InvalidFd`. The log and the tapes close a file before they remove it.
- The rules in `consult.go` and `seed.go`. They were read, and their models were not run again. Nothing was checked against etcd/raft's source.
- Host names, a tractor's reach and quota, revocations in clients, and a worker's way to the control group.
- `provisional_after` without its hash only skips entries. A reader that sends the hash still hears of a withdrawal.
- The changed tests of these packages, the gateway, the node, the simulator and the checker. None was weaker.
- The seeded judge of stale requests goes by the entry's time. That is right: a step that was decided in time may be saved late, as may any entry
  at the end of a log, and docs/reference/api.md now says so. But it took a failed look-up for a pass, and no longer does.
