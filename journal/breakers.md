# Breakers

Version 5 has a breaker for each [destination](destinations.md), with plainer rules for commitments that always fail.

## Problem

Each commitment had its own back-off, and nothing stopped new releases into a target that was down. At 2,000 commitments a second, a minute of refused
connections wrote 1,319,000 entries where 300,000 were due, and 118,000 log lines. A minute of 503s put every commitment in doubt. A 429 cancelled at once.

## Choices

| Question | Chosen | Otherwise |
| --- | --- | --- |
| Where | On each host, as the number of an action's slots. A release already takes its slot first, so an open breaker writes nothing. | One for the site would save probes, but needs agreement, and a target may be out of one host's reach only. |
| When it opens | After three failures in a row, or at once on `Retry-After` | After one, a target that times out once in a hundred calls would be throttled for ever. |
| Coming back | A window that grows with each success, as in TCP | A fixed rate suits either a crane or a web service, and not both. |
| Callers meanwhile | The window shrinks while releases take longer to save than they did; see [callers-first.md](callers-first.md) | The target's own delay is too noisy a signal: a crane takes from one second to sixty. |
| Entries | The step that settles one commitment releases the subject's next, up to 16 in a row | A commitment that waited needs a third entry for its release, which is 1.5 times a calm run. That still holds for a subject that owes only one. |

## Commitments that always fail

One action may serve many cranes, of which one is down. Its commitments would then open the breaker and take every probe. So those that have failed
wait in a line of their own, their failures do not count just after a success, and a new commitment may probe at once if only they have failed.

The first version lacked the last of these. `TestCommitmentsThatAlwaysFailDoNotHoldUpTheRest` then made a new commitment wait for a probe whenever the
last success was 10 s old. It still does not cover many commitments that will fail and have not been tried: each of those takes a probe.

## Evidence

In `TestAnOutageCostsAFewProbesAndLosesNothing`, on fake time, five minutes of outage with 1,500 commitments over 30 subjects cost under 21 failed calls, and
the journals stayed under 1.1 times those of a calm run. On real processes, a target that allows 10 calls a second got all of 40 keyed commitments once, with no help from the caller.

Three real servers then had three targets answer 503 for about ten seconds, with 600 commitments each. Each target got 24 failed calls. With `try_later: [503]`, and
with `repeat: deduplicated`, all 600 were then done once. With neither, 576 were, and the 24 stayed in doubt. Each server logged two lines for each target.

Releasing in the step that settles first sorted all that the subject owed, each time. Opening and draining 29,700 commitments of three subjects took
7.9 s on fake time, half of it in that sort. With the view keeping them in order it takes 1.6 s.

`tesseltest` turns breakers off. A test there ends each call by hand, so a probe would last until the test chose, and hold up the calls that it expects next.

## Bystanders in an outage

One five-minute outage by 429 had raised the bystanders' p99 from 8 to 55 ms, while a refusing target and a 503 had not, and we looked for a cause in the breaker. It lets fewer than 60 calls through in such a run.
Two more runs on virtual machines of 8 cores, with `vmstat` beside them, gave 21 ms calm and 12 in the outage, and 24 and 20. Their hosts withheld up to 35% of the CPU for seconds at a time, and 10% in the calm minute.
So the p99 on those machines follows the host more than the product. The first run had no such record, and we only infer that the same happened there.
On a quiet machine all three outages gave 4.7 to 4.8 ms, against 6.0 to 6.4 calm. Catching up gave 11.8 to 12.5 ms, just under twice the calm figure.
A later build gave 12.4 to 12.8 ms against 5.6 to 6.0, which is 2.1 to 2.2 times. It caught up in 85 s in place of 98: some 7,000 waiting commitments a second on top of the 2,000 new ones.
The pace goes by the mean time of a save, and so lets the tail rise further than the mean. A slower pace would trade the backlog's time away for that, and was not tried again.
