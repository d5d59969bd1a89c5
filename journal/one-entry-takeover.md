# A takeover is one log entry

**Problem.** A trace of a freeze showed up to seven rounds between the election and a retry's answer: Raft's empty entry, a comparison of trails, the fence, the run's enrolment,
two trials, and the step. Under load each round is slow, since the backlog that it holds up shares its cores.

| Round | Now |
| --- | --- |
| Vouching for a restarted leader: 78 ms in a trace | The last leader had the trails compared when that server said that it had recovered. |
| The fence | It is queued as the tenure begins, on Raft's own loop. |
| Enrolment: 11 ms in a calm failover, and 21 to 171 in a bad one | It is in the fence's entry. |
| Trials | [Local](local-trials.md) |

`node.TestATakeoverIsOneEntryAndTheFirstStepTheNext` counts the entries from a kill to the retry's answer: five before, and three now.

## Traps

- A replica is judged by its latest digest alone, so a comparison of trails could displace a slice that awaits its verdict. It therefore waits 2 s after any slice. A new leader also waits half a second.
- A host that was frozen would enrol a run that has been fenced, and need another round. I first meant to replace any enrolled run that the new leader did not list. But a deposed leader's list can be old,
  and a live run that its own host has dropped is never fenced. So the host is told when its replica applies the fence.

## Gains

Six kills 5 s apart, at 25,000 events a second on three servers of two cores. The builds ran in turn, on a machine so busy that differences under 1.5 times are noise. Times are in ms.

| Build | Median fault of each run | Worst |
| --- | --- | --- |
| [Joining together](joining-together.md) | 480, 372 | 528, 925 |
| And early vouching and enrolment | 259, 138 | 595, 190 |
| And local trials | 349, 114 | 784, 174 |

These do not separate the gains. In the three slowest runs one survivor came to lead all 24 shards, and in the others 16, which matters more than either change.

## What is left

Four freezes at only 2,000 events a second, in ms from the freeze, on the same machine:

| Elected | Empty entry applied | Takeover applied | First steps saved |
| --- | --- | --- | --- |
| 41 to 58 | 45 to 66 | 48 to 68 | 58 to 75 |

Most is the detector, whose patience grows with a busy machine's gaps, and is 60 ms on a new link. At 25,000 a second the last shard's first step came 21 to 73 ms after the last takeover.
Its profile is flat: system calls 23%, applying 13%, turns 11% and loads 9%.

## Against version 4

Three servers of four cores, 50,000 events a second, two sites side by side on one disk, and three runs of each build in turn. The new build had traces, and other changes beside these, but not yet even leaders or standbys that outlast a restart.
The virtual machine's cores waited 44 to 352 s for their host in each run of 50 s, so only the third pair is near calm. Each cell has a run's median and worst fault, in ms. No answer was wrong.

| Faults | Version 4 | New |
| --- | --- | --- |
| Three freezes | 117, 140; 178, 626; 155, 200 | 108, 137; 125, 170; 73, 90 |
| The same, with 100,000 open commitments | 301, 1,664; 1,068, 1,157; 193, 412 | 888, 899; 199, 371; 143, 159 |
| Seven kills, 5 s apart | 342, 1,478; 754, 1,678; 436, 1,244 | 1,010, 4,929; 275, 1,990; 228, 681 |

In the calmest run a freeze was suspected at 36 to 42 ms, its leaders were elected by 45, and each shard's first steps were saved at 44 to 80.

The worst kill was worse than before in two runs of three. In all three, the server that had restarted 3 s before the second kill won no shard, so the third victim led all 24, where in version 4 it led 16.
Its successors then took 180 to 450 ms from their election to their tenure. Runs with only [joining together](joining-together.md) show the same 24.
So did one later run with even leaders. No successor waited for a voucher. The untested guess is that the other survivor's log is still behind, so that Raft's empty entry cannot be saved.
