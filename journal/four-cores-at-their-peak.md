# Four cores at their peak

**Problem.** Three servers of four cores keep 100,000 to 130,000 commitments a second, and the aim is about 170,000. [Every profile so far](where-a-commitment-goes.md) was of starved one-core servers, and flat.
Larger servers might be held back by something that those hide: a lock, the disk, the client or the load.

**They are not.** They are short of CPU, and nothing tried here raised the rate by more than its noise. The aim is still missed.

## What limits them

`tessel bench --local --server-cores 4 --concurrency 16384 --action process`, on a machine that ran nothing else. A run of 30 s kept 112,000 a second, at 91 µs each.
The servers' cores were 92, 81 and 77% busy, 14 points of that in the kernel. They waited for the disk for 2%. The load used 16% of its four cores.

Each row then ran for 10 s beside an unchanged site, once. Those unchanged runs gave 91,000 to 131,000, so a tenth either way may be noise.

| Throw-away change | Thousands a second | Unchanged |
| --- | --- | --- |
| Data in memory | 134 | 131 |
| Rounds 12 ms apart, for larger batches | 105 | 102 |
| 65,536 in flight, and a crowd of 30,000 | 90 | 91 |
| 4,096 in flight | 97 | 117 |
| `GOGC=800` | 96 | 106 |
| A profile-guided build | 106 | 110 |
| 400 MiB between checkpoints, not 112, which partly puts work off | 119 | 109 |
| No standbys or weighing | 114 | 102 |
| 6 shards, not 24 | 113 | 101 |

The last three cost memory and a restart's time, time away, and an even spread over many servers. None was taken.

## The collector: a wrong guess

A profile of four-core servers differs from one core's in one place. Marking takes 5.6% and write barriers 5%, where marking took 2% on one core.
So "Give commitments at their peak the heap that steps get" about doubled the heap's room. Pairs of 30 s, side by side:

| | Thousands a second | µs | A server's memory, GB |
| --- | --- | --- | --- |
| As it is | 101, 95, 113 | 104, 96, 89 | 1.24 to 1.35 |
| More room | 79, 95, 115 | 128, 96, 88 | 1.66 to 1.76 |

It was taken out again. A first touch of memory is dear on a virtual machine, which may eat the gain within 30 s. That was not shown.

## What was removed

Shares of the servers' profile, on one core each, from one profile before and one after.

| Change | % before | After |
| --- | --- | --- |
| Earned slots outlast a lull, so a release no longer needs a step of its own. This counts only the host's part of that step. | 1.1 | under 0.1 |
| A granted claim is found by its key's hash, and fetched ahead. With keys. | 1.9 | 1.2 |
| Asking whether a standby is blamed reads no clock | 0.9 | 0.4 |
| The room for the next command is fetched ahead | 1.7 | 1.3 |
| A grant is one record. With keys. | 5.1 | 4.5 |
| Listeners are found by prints | 1.3 | 1.0 |
| A standby does not time an entry with no events | 0.6 | 0.3 |
| An epoch's first entry is decoded into the usual memory. New subjects. | 1.8 | not taken |

That adds up to 2 or 3%, and the totals do not show it. Both builds ran on the same cores at the same time, and no answer was wrong.

| µs, three pairs | Before | After |
| --- | --- | --- |
| In process | 77.6, 70.3, 64.6 | 78.9, 70.5, 62.9 |
| With keys | 126, 138, 125 | 125, 132, 129 |

[Sealing keys](sealed-keys.md) came at the same time, and took 7% of a keyed run of 25 s. Part of that is each shard's first cut, which happens once.

## What is left

The floor is still about 15 µs. On four cores, applying is 28% of the profile, the host 22%, checkpoints, sealing and merges 14%, and Raft, its log and links 8%. The hottest lines all wait for memory, and but for prefetching none holds 2%.
Twice version 4 needs a third of the whole to go, and only changes of design are that large:

- Flat heads, records and entries in place of messages, which each replica now clears, decodes, sizes and encodes at every step.
- A keyed commitment in two entries. It would be released before its grant, so a crash could leave one in doubt whose key then goes to another. That needs a new model first.
- Followers that take the leader's changes and do not judge the step. They would no longer notice a faulty leader.
