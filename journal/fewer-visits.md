# Fewer visits

## The problem

[The rebuilt host](the-host-as-a-state-machine.md) and [flat records](flat-records.md) cut instructions and allocations by about half, and the rate did not move.

A pointer chase on such a virtual machine, while it was busy, says why. A load takes 6 ns from the core's own 1 MB, and 190 to 370 ns from anywhere else. The shared cache gave nothing.
A line that another core wrote last takes 270 ns, which is the time of 2,000 instructions. Counted from the records' sizes, a commitment brought about 265 lines to a core on its leader, in seven visits on five goroutines.
At 70 ns each, with fetching ahead, that is all of the 18 µs that the host and the gateway took. That is an estimate: these machines have no counters of misses.

Batches were also far smaller than they looked. On each server at the peak, with 4,096 in flight:

| A second | Each with |
| --- | --- |
| 3,400 messages from the client | 14 requests, for eight shards |
| 13,500 offers to a shard's runner | 3.5 requests |
| 6,600 wake-ups of a worker, and 7,200 proposals | 13 turns; 13 steps |
| 1,400 to 2,800 goroutines that each encode one state | A wait of 65 µs for their shard |
| 1,550 Raft entries, in 195 rounds | 62 steps |

## Timing small changes

On a quiet machine one build gave from 133,000 to 170,000 a second in six runs, so three runs cannot show a change of 5%.

So a throw-away build had a switch for each change. All four processes drew the switches anew every 400 ms, from a hash of the time, and each server noted its CPU and its receipts for the last 330 ms.
A least-squares fit of the logarithms, less the mean of each slot's 14 neighbours, then gives every switch's own effect at once. It does not suit a change whose effect comes late, such as the collector's room.

`tessel bench --local --server-cores 4 --subjects 100000 --concurrency 4096` ran five times for 47 s with `--action process`, and once for 50 s without. No answer was wrong.
The machine's host starved the first run, and the second was slow, at 31,000 and 108,000 a second. Both are in the fit. The other three gave 158,000 to 159,000.

| Change, % | Commitments: rate; CPU | Plain steps: rate; CPU | Kept |
| --- | --- | --- | --- |
| Standard error; about 1.4 times that for the first two rows, and twice for the third | 1.8; 1.6 | 2.5; 2.8 | |
| A busy shard's worker takes its own results, and makes the instant calls | +6.9; −6.8 | −0.9; +2.6 | While releases are under way |
| That worker rests for an eighth of a save, so that its batches are larger | +2.6; −2.5 | −3.9; +5.5 | No |
| Both, beyond their sum | −8.6; +7.4 | +6.3; −8.5 | |
| The Go client rests for a sixteenth of a request's wait | +0.8; −2.5 | −5.5; +4.0 | No |
| Two more of Go's processors than cores | +4.2; +3.8 | +4.5; +1.1 | While four or more cores are 65% full |
| The allocator's next place is fetched ahead, for four records | +3.4; −3.1 | +1.5; −3.2 | Yes |
| Followers apply after 1 MiB, in place of 32 KiB, or 40 ms as before | +2.2; −1.9 | +2.0; −2.5 | At 256 KiB, which 40 ms do not reach |
| States are measured after 64 KiB of entries, in place of 2, while 64 in a row of their kind have kept their size | +1.4; −0.6 | +4.2; −5.0 | Yes |
| Instant calls share a goroutine. Each used to start the next. | +1.4; −1.4 | No effect is possible, and it read −3.4 | Yes |
| At most 2 ms between rounds, in place of 4 | +2.9; −0.3 | −2.9; +6.5 | No |
| No [packing](packed-proposals.md) | −2.7; +1.5 | +0.8; −1.9 | No |
| An applier does not wake Raft's loop | 0.0; −0.9 | −3.2; +4.6 | No |

Only the first change and the spare processors stand two errors clear. The rest were kept for their sign and their low cost.

These had no switch, and so no figure of their own. Each was 0.1 to 0.5 µs of a profile by lines.

- Receipts are encoded as they are put in the stream's outbox. The writer sized each twice more, from another core's memory. A stalled reader's now take half the memory.
- The host's count of memory is changed lazily, and its busiest counters have lines of their own.
- A subject's rare part is lent by the goroutine, and not by the shard. A short turn does not weigh the view.
- A subject's few requests are indexed by hash, in a list.

Whole runs of 5 s in turn, with those, both rests and the rows on results, states and instant calls, gave these thousands a second:

| | | Mean | µs |
| --- | --- | --- | --- |
| Before | 113, 135, 144, 163, 156, 132 | 140 | 69 |
| After | 135, 146, 145, 170, 156, 133 | 147 | 65 |
| With spare processors too | 150, 148, 163, 165, 158, 144 | 155 | 65 |
| With lazier followers in their place | 150, 151, 157, 169, 135, 153 | 152 | 62 |

The build that was kept has not been timed as a whole on a quiet machine here. [The main figures](../docs/reference/performance.md#main-figures) have the latest.

## Wrong guesses

- **That larger batches would pay.** The rests made the client's batches six times as large, and proposals half as large again. One run had shown 6%, which was noise. What they save in CPU, a closed loop loses in waiting,
  and a rest lets the records that results have just freed go cold. They are the commit "Let work gather while a site is slow to answer anyway".
- **That a profile-guided build would help.** It gave 112, 128 and 140 thousand, each just after a plain build's 131, 138 and 147.
- **That the collector needs more room.** `GOGC=800` gave 105,000 in a run of 7 s, probably since a virtual machine pays dearly for each fresh page. Huge pages were already in use.
- **That sealing and checkpoints at a lower priority would fill idle cores.** With seven processors that gave 145 and 151 thousand, beside 145 and 165 for six and no priorities.

## An instant performer may still block

It then has the worker's goroutine, but no subject and no effect. The worker's watch gives its place to another within 2 ms, and the destination's watch gives the calls behind it their own goroutines.
Counting it as a helper would have been simpler, but a performer that hangs once in a thousand calls would then use up the host's 256. The applier could not make the calls, since nothing can take over its stack.

## Spare processors

Go polls sockets, and so the log's flushes, only when a processor has nothing to do. With two spares an entry took 6.8 ms from its round to its applier, in place of 7.6: means of one server in six runs each.
The checks for overload count goroutines that wait for a core, so they now add those that run beyond the cores. A quota or a chosen `GOMAXPROCS` gets no spares.

**On two cores they seem to do harm**, so those get none. These are thousands a second, with 20,000 subjects, 2,048 in flight and a disk in memory, in turn on a busy machine. Three cores were not tried by themselves.

| | First series | Second series |
| --- | --- | --- |
| Version 6 | 96, 87, 82 | |
| Before these changes, and before sealing from memory | 106, 97, 70 | 86, 90, 91; later 109, 115, 97, 97 |
| After, with spares | 98, 89, 70 | 46, 81, 83, 103 |
| After, with none | | 71, 100, 105, 69; later 106, 100, 95, 85 |

What spares do to a failover at the peak was not measured.

**In those runs of 4 s the new build is about 7% slower, even with no spares.** One profile of each says why. The old one had put its sealing off, and spent 2.5 µs on storage. The new one seals as it goes, for 8.4, and faults in more pages, for 4.7 beside 2.9.
The host and the gateway fell from 19.7 µs to 16.4 in the same profiles, and applying from 17.4 to 15.7. So compare the two only by runs that are long enough for both to seal.

## Beside other features

| With | Test |
| --- | --- |
| A performer that hangs, is slow, panics or ends its goroutine | `host.TestAnInstantPerformerThatTurnsOnItsWorkerHoldsUpNoOther`, `TestInstantCallsThatAllTurnSlowSoonRunSideBySide` |
| Fences, moves, stale images, evictions | Four seeds of `host.TestPromisesHoldUnderRandomFaults` run as if busy. |
| Retiring, parking, hung handlers, keys, checks | All of `host`'s tests were run once as if busy. One failed: a result waited behind a slow kind's handler. Results now pass such a worker by. |
| Failovers, restores, tractors, other sites | 24 seeded days were run once as if busy, with two calls enough to count as instant. A tractor's calls are never lent. |
| An unfinished upgrade, a backup | Nothing that is saved or sent has changed. |
