# What 2,900 fresh days found

CI runs the same 400 seeded days each time. Of 2,900 others, four failed, for three reasons.

| Seed | Failure | Cause | Change |
| --- | --- | --- | --- |
| 202587, 203413 | A removal waited for ever. | **The system.** It was allowed since the room had a second server. That one had no replica yet, so it was allowed to leave too. | A removal is refused if it would strand a server that is leaving already. |
| 202444 | A lift began 11 ms after its latest start. | **The rig.** A frozen machine's clocks stand still, but its goroutines run. So the check passed by a time that no real process could read, 16 ms into a freeze. | A lift waits for the thaw before its check, which must then refuse it. The checker is unchanged. |
| 202896 | Accepted work was still open at the end. | **The day.** Two of three clocks were two days ahead, so the report was due by that time, and the outside system never sent one. | On a day that puts several servers' clocks far ahead, it sends every report. Other days still leave one in eight out. |
| 303965, of 1,100 later days | A timer fired half a second early. | **The checker.** Two of three clocks had been ahead, and that time ran on, as documented, since two stayed wrong for 7 s more. The checker forgot them after 5. | It excuses an early timer if several clocks were wrong within those 5 s, and several have been ahead. One wrong clock still excuses none. |

The second looked like a real fault in a tractor's upper bound on the time, and was taken for one until the freeze was read.
For the third, a shard could bring forward a report that is due later than its whole wait. That was not built: timers that are set while most clocks are wrong have the same limit.
