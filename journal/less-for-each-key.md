# Less work for each key

**Problem.** A commitment with a chosen key costs twice a plain one. Three servers of four cores keep 64,000 to 69,000 a second, and twice version 4 would be about 100,000.
[Plain commitments are short of CPU](four-cores-at-their-peak.md). With four rounds in place of two, keys might be held back by something else.

**They are not, and the aim is still missed.** What was removed here comes to about 1.5% of the CPU.

## Nothing serial was found

`tessel bench --local --server-cores 4 --concurrency 16384 --duration 14s --action process --keys`, two sites side by side, twelve loads in all.
Each server's cores were idle for 6 to 13%, and waited for the disk for 4 to 12%. A site's three servers were within 8 points of each other, and the load used at most a quarter of its cores.
So perfect use of the cores could give a quarter more, where half is needed.

The machine's host withheld up to 40% of its cores, so only the rates within a pair can be compared. No answer was wrong.

| Throw-away change | Thousands a second | Beside it | Cores unused, % |
| --- | --- | --- | --- |
| The gateway holds no stream back | 32, 14, 56 | 32, 18, 50, unchanged | 12 to 24, beside 17 to 23 |
| That, and six threads on four cores, in case system calls strand them | 19, 53, 26 | 21, 49, 25, with rounds 8 ms apart in place of the threads | 10 to 21, beside 17 to 21 |

Neither was taken.

## Where a key's cost goes

Percent of one profile, of servers with one core and 4,096 in flight, at 142 µs. A plain commitment has none of this.

| Work | % |
| --- | --- |
| The third entry: a third of applying steps, and the host's step for the grant, which includes the release | 12 |
| Making the files of keys; moving a new shard's first keys into a generation, which happens once | 3.9; 2.4 |
| The courier, its answers, and handing grants to the host | about 4 |
| The key's shard: looking up and writing | 3.4 |
| Keys' rows in checkpoints and merges | 3 |
| Putting the claim in the outbox, and taking it out | 2.4 |

The rest of the difference is Raft's, the links' and the collector's part in two more rounds.

## Each change by itself

The share of the code that it touches, in three profiles before and three after. Each is of 20 s with keys, 50,000 subjects and one core a server, on a busy machine, with suspicion off.

| Change | % before | After | Kept |
| --- | --- | --- | --- |
| The lists that applying returns are recycled. This serves plain steps too. | 0.78, 0.62, 0.69 | 0.21, 0.18, 0.23 | Yes |
| A claim looks for its denial only in generations that may have one | 3.22, 2.97, 3.20 | 2.73, 2.89, 2.67 | Yes |
| Standbys do not decode claims | 0.51, 0.55, 0.59 | 0.20, 0.28, 0.21 | Yes |
| A release changes the copy that its grant made | 0.73, 0.54, 0.56 | 0.48, 0.38, 0.46 | Yes |
| "Make the names of keys and claims in bulk" | 0.43, 0.37, 0.39 | 0.52, 0.51, 0.45 | No |
| "Make the files of keys from a checkpoint" | 3.50, 4.06, 3.65 | 3.11, 3.34, 3.66 | No |

With all six, the totals were 141, 158 and 160 µs, in turn with 161, 168 and 151 before. That shows nothing.

**Wrong guesses.**

- That the number of allocations matters. Names were 8% of them, but made in bulk they cost no less. The cost is probably the first touch of the memory, which a block pays too.
- That [waiting for a checkpoint](sealed-keys.md) would halve the cost of sealing. It waited 5 s at most, which at this rate was probably too short. A longer wait makes each claim look in two generations. It was not tried on four cores.

## The roofline

A keyed commitment's floor is about 24 µs (an estimate): the [plain one's 15](where-a-commitment-goes.md), 6 for its third entry, and 3 to hash, look up and store two rows on three replicas.
It takes 109 at best, beside version 4's 193 and a PostgreSQL outbox's 29 (one short run of `bench/run`, with one core a server).
By HTTP the call adds 19% of the profile, of which 8 points are its system calls, 2 are dialling and under 2 are parsing. Nothing was changed there, or in the Go client, which with the load takes 5% as much as the servers.

Two changes of design are left. Neither was built, and their gains are estimates.

| Design | Gain | Why not |
| --- | --- | --- |
| Decide one entry that opens, grants and releases, and propose it only once the key is granted | 15 to 20% | The subject's later steps would wait for another shard, so one server's failure would stop subjects on every server. A key could be held by a commitment that was never saved, and backups would need a rule for that. |
| List a commitment by its key's owner row, with no row of its own | 4% | Denied and cancelled commitments still need theirs, so a listing would have two ways. |

Together they would not give half as many again. That also takes flat entries, heads and records.
