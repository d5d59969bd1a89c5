# The size of a crew

**Problem.** A shard's crew added a goroutine for each millisecond in which turns waited, and doubled if few turns had ended. That is right for a handler that blocks.
But on full cores turns always wait, and a goroutine that has not had a core yet ends none, so the crews grew towards their limit of 256. Go runs goroutines in turn,
so Raft's loop waits behind them all. Traces of failovers showed 115 to 293 runnable goroutines, and saves that took ten times as long as usual.
At a steady peak the limit on like handlers was in force too, which is meant for costly ones, and took 0.7% of the CPU.

**Options.**

| Rule | Why not |
| --- | --- |
| One helper for the whole host | In a throw-away patch the worst waits under overload were 2.2 and 1.5 s, against 29.5, 15.0 and 3.1. But two handlers that block stop a shard. |
| Help only if a member is in the same handler for a whole look | Handlers that sleep for 300 µs would run one at a time. |
| Count only members in handlers | One can also be held up as it hands on replies or steps. |
| Never help quick turns | One hot shard could not use a machine's idle cores. |

Only the first was built.

**Chosen.** At each look a member is *held* if it has taken nothing up since the last, or is in a handler while turns take over 100 µs. Any other is free, also one that still waits for its first core.
With no free member the crew grows as before, but doubles only for those in handlers. While turns are quick it keeps one free member, or up to half the cores if no goroutine waits for one.
The surplus leaves between two turns. A helper used to stay for as long as any turn waited, which under overload is for good.

**What it gave.** In `crew_test.go`, 1,000 turns of 30 µs on full cores use one goroutine, and used eight. **No gain in time away was shown.**
`bench/failover --server-cores 2 --http-rate 0 --rate 40000 --subjects 150000 --duration 30s --every 5s --fault kill` ran in turn on an idle machine, with this change alone:

| Median and worst kill, ms | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before | 691, 1,335 | 660, 729 | 346, 627 |
| After | 690, 1,923 | 592, 679 | 466, 1,409 |
| Before, on one core each at 16,000/s, on a busy machine | 372, 1,796 | 388, 2,128 | 664, 1,158 |
| After | 886, 2,335 | 760, 1,475 | 499, 1,110 |

Some runs are worse, and the spread within each row is as large as any difference. The collapse of 15 to 30 s came in none of the twelve, so they do not say whether this prevents it.
The rule stays because it removes a feedback, and not for a measured wait.

**Left.** A member that Go preempts looks held, and brings one helper until the next look.
