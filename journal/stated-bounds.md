# Stated bounds on calls at once

**Problem.** The executor estimated each target's capacity from its answers, in 600 lines: [a limit](calls-at-once.md), and [two windows](bugs/two-queues-that-no-limit-saw.md) for the queues that this missed.
Five expected failures still overran a target, and two waited needlessly. Two other estimators had failed before. The user knows what a target can take, so the user should say it.

## Options

All ran on fake time, with a timeout of 60 s and no settings. Each figure is the worst of three runs.

| | The estimator | Fixed: 4, and 64 for a target | Doubling to 64 while under 0.5 s | **Doubling to 64 while under a sixteenth of the timeout** |
| --- | --- | --- | --- | --- |
| Longest call: a quick target turns slow | 50 s | 1 s | 8 s | 8 s |
| A hidden queue, 10 hosts | 44 s | 16 s | 32 s | 38 s |
| The same, 20 hosts | 81 s | 32 s | 62 s | 61 s |
| A hidden unfair queue | 79 s | 35 s | 28 s | 39 s |
| A gateway | 33 s | 12 s | 12 s | 12 s |
| An unfair gateway | 30 s | 29 s | 28 s | 30 s |
| 5,000 calls of 20 ms from one host | 0.26 s | 27.5 s | 1.8 s | 1.8 s |
| Of 200 ms | 2.6 s | 252 s | 17 s | 17 s |
| Of 2 s | 32 s | 42 min | 42 min | 164 s |
| Of 7 s | 105 s | 146 min | 146 min | 146 min |
| A restarted host starts 60 calls of 100 ms | 310 ms | 1,430 ms | 310 ms | 310 ms |

The fixed rule is the commit *Give each destination a fixed limit of calls*. It is the safest, and 15 times slower for every ordinary target until that is declared. Doubling is as safe up to about ten hosts.
Tying "quick" to the timeout costs a few seconds, and serves targets of a second or two. A round is the calls that fill the limit, and it ends only when all of them have, so quick answers cannot outvote one that is queued.

The timeout had to go from 10 s to 60: at 10, every rule above overruns four of the five. So four of those five tests pass because both the bound and the default timeout changed.

**A restarted host.** Beginning at 16 starts its 60 calls in 210 ms, and takes the hidden queue of ten hosts to 70 s. Beginning at 8 gains nothing, and gives 51 s. So it begins at 4, unless [its peers know better](a-cold-hosts-pace.md).

**Slots.** Earned slots were capped at 15 times the present limit of calls, so each dip of the limit threw them away, and releases then cost a third entry. While calls are quicker than saves, the cap now follows the declared bound.

| `tessel bench`, three servers of four cores, thousands a second | Version 6 | With this |
| --- | --- | --- |
| `--action process` | 75, 83, 81 | 113, 129, 120 |
| Its p99, ms | 852, 831, 868 | 467, 322, 516 |
| `--action http --keys`, whose target now declares `max_calls: 1024` | 40, 42, 38 | 40, 43, 40 |
| Its p99, ms | 770, 1,020, 1,737 | 365, 332, 338 |

The second column has other changes of the same day too. None of those was meant for speed.

**Performers** keep their bounds of 16 and 1,024, and still get 16 more when none has ended for a second. Their calls may last for hours, and 16 that hang would otherwise stop the action. So one that has a timeout of its own can still overrun a target that suddenly slows, unless it sets `MaxCalls`.

## What failed

Deleting the [probes that compare payloads](unlike-probes.md) was part of the plan, and is in the same commit as the fixed rule. Three tests of the host then failed, and on real processes none of 12 lifts for a sound crane was tried in 90 s among 200 for a dead one.
Probes in rotation need about 18 tries to find one, and a breaker allows about 10 in that time. Those probes choose only which commitment goes, and cannot overrun anything, so they stay.

## Cost

A slow target that takes many calls is throttled until it says so: 146 minutes in place of two, above. So is a performer with a long tail: 5,000 calls of 1 s on average took 5 minutes, in place of under 2.
64 destinations that hang make a sound one wait for their timeout. The status names the bound in each case.
