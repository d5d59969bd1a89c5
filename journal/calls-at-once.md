# How many calls at once

This estimator has been replaced by [stated bounds](stated-bounds.md).

## Problem

A host made up to 1,024 calls at once, and eased off only after failures. A target with 8 workers and 100 ms a call got 2,000 commitments in one burst, on real processes.
It carried out all of them, and over 1,050 passed the timeout of 10 s in its queue and were in doubt. Now none is, and the burst takes as long as before.

## The rule

By Little's law, n calls at once that each take t show a rate of n/t. The limit is what that rate would finish in the time allowed, and grows by at most one for each answer.
The time allowed is twice the usual, or 0.5 s if that is more, and never over half of the way from the best time to the timeout.

| Option | Why not |
| --- | --- |
| A fixed default | 8 workers and a web service differ by a factor of a hundred. Not built. |
| Grow until calls fail, as TCP does | Each failure is a doubt. Not built. |
| Grow while doubling one's own calls leaves their time alone | With n hosts that lengthens it by only 1/n, so all grow without end. Not built. |
| A usual time that is taken anew whenever few calls are under way | Built first: "Give each destination its own queue, breaker and limit, in an executor". See below. |
| The same, but measured over ten rounds, and again if calls then queue | Chosen. |

## What failed

These are from the executor's tests, on fake time. The longest call is at a target with 8 workers and 100 ms a call, in the worst run.

| | First design, 2 runs | Chosen, 100 runs |
| --- | --- | --- |
| 3 hosts: calls at once, and the longest | 404, 5.1 s | 62, 0.8 s |
| 5 hosts that begin 10 s apart | 436, 5.5 s | 323, 4.1 s |
| 20 hosts | 414, 5.2 s | 370, 4.7 s |
| 3 hosts, a Go performer with no known timeout | 503, 6.3 s | 197, 2.5 s |
| One host, 5,000 calls of 2 s to a target with room for all | 697 s | 32 s |
| 10,000 calls to one that slows from 20 ms to 2 s | 873 s | 66 s |

- **Hosts outbid each other.** One that was pushed down to a few calls took the others' queue for the usual time, allowed twice that, and pushed them down in turn. We expected the common 0.5 s to prevent this for quick targets, and it did not.
  A host that comes late still starts from the queue that it finds, so only the timeout's bound holds the second and third rows.
- **Calls at once were counted as each call began.** In a batch that averages half of them, which cancelled the factor of two, and the limit stuck at 18. They are now averaged over each call's time.
- **The quickest calls end first.** With cranes of 1 to 60 s, the first eight answers made 5,000 calls take an hour. The usual time is now taken over a round and a half, with no growth meanwhile unless calls are quick, and they take 342 s.
  Growing during those first answers had also driven a single worker to 14 s.

## Uneven calls

A model's test run on real processes then starved a target that had no queue. Its calls took 2 s on average, exponentially, and of 5,000 over 2,200 had not started after 110 s. A tenth of calls at 8 s among calls of 20 ms did the like.
Noise drove the lowest average far below the mean. And the order of answers skews it: while the limit rises only the quick calls have ended, and as it falls only the slow ones are left.

| Tried | 50 calls a second to an uneven target | An unfair queue of 8 workers, 3 hosts: most calls at once |
| --- | --- | --- |
| As before | Up to 6,900 behind | 90 to 102 |
| Average over more calls, by their variance | 1,000 to 3,400 behind | |
| Also ignore a call that a later one overtook: "Take no call for slow that a later one has overtaken" | Keeps up | 891. On real processes, 17 of the burst's 2,000 were in doubt again. |
| Let that excuse half of the mean at most | Keeps up | 198 to 675 |
| Go by the time under way for each answer, and not by order | Up to 3,100 behind | 145 to 230 |
| Excuse by order only a target that was uneven with few calls under way, and excuse any of which two calls in three are quick | Keeps up. Chosen. | 84 to 110, but about 300 in 4 of 300 runs |

In those four, the longest call took 12 to 15 s. Probably one host took the others' queue for the usual time.

## Many destinations behind one address

Named destinations each began with four calls and learned alone. With 100 behind a gateway that does one call in 25 ms, three hosts made 1,238 calls at once, and 1,163 of 1,500 were in doubt.
Each now begins with one call, the bound for the timeout is the action's, and a stall adds no call while other destinations' calls end in their turn.
On fake time, with a fair queue, the longest call is then 7.8 s where it was 63. On real processes, with an unfair one, 330 are still in doubt.

**That was no cure.** Three hosts' first calls to 100 destinations are 7.5 s of that gateway's work. A limit for the whole target would cure it, but until something answers, a gateway's queue and cranes that hang look alike,
so hung ones would hold up a sound one. It was [built later](bugs/two-queues-that-no-limit-saw.md).

## Three more targets

Further runs on real processes found three targets. The first two were worse than in version 4. The third was [cured later](bugs/two-queues-that-no-limit-saw.md).

| Target, with a timeout of 10 s | Then | Version 4 |
| --- | --- | --- |
| No queue; at 15 a second, calls go from 20 ms to 3 s | Waits reach 63 s | 0.3 s |
| No queue; calls take 1 s, and a tenth hang | Waits reach 88 s | 6 to 16 s |
| Four calls in five are answered at once, and the fifth queues at one crane | 170 of 195 lifts in doubt | The same |

The limit had by then gained a rule for each counter-example, so a replacement was tried: "Try a limit of as many calls as were lately answered". It counts the answers of the last half of the timeout, and has no usual time.
On fake time it cured the first two, and not the third. But a target that queues then holds five seconds of work: the longest call was 5.8 s in place of about 1, 10.1 s with 20 hosts, and 33 s in an unfair queue.
That turns waits into doubts, which need a person, so it was not kept. It is far simpler, and with a shorter span that a target's own quickest calls lengthen it may yet be the better start.

### A second replacement, which failed too

"Try a limit that halves to learn whether calls queue" has half the code. It goes by rounds, weights each answer by its time so that quick ones hide nothing, and halves for as long as that makes calls quicker.
A variant of it shrank in proportion, and took a round's longest call for the usual time. All figures are on fake time, the worst of those shown in eight runs or more.

| | Halving | In proportion | "Try believing a much slower target sooner" | Chosen |
| --- | --- | --- | --- | --- |
| Slows to 3 s: calls behind, at 15 a second | 81 | 85 | 236 | 211 |
| A tenth hang: the same | 167 | 167 | 167 | 167 |
| A fifth queue: the longest call | 7 s | 7 s | 79 s | 79 s |
| Uneven calls: behind after a minute | 600 | 5,486 | 0 | 0 |
| 3 hosts share 8 workers of 100 ms: the longest call | 11 s | 1.3 s | 1.2 s | 1.2 s |
| 5 hosts that begin 10 s apart | 12 s | 12 s | 3 s | 3 s |

I expected one host's experiment to settle the matter, and for one host it does. But when one of n hosts halves, the queue shrinks by only 1/2n, and the others take that room. It concludes that the target has become slower, and they outbid each other up to the timeout.
So a simple rule needs hosts that tell each other a destination's usual time. That is the next thing to try, and not a further estimator.

The old limit stays, with one rule fewer and one more. A call that gets no answer no longer counts as slow, which alone cured the second row; the breaker deals with those.
And a host whose few calls take three times what is allowed forgets what it had learned, since no other host's queue does that. The wait in the first row is then 14 s, most of it the rounds of doubling.

A target that answers 400 or 404 to most payloads was taken for dead after three. Those answers now get the breaker's whole patience from the start, so a proxy with no route costs 67 harmless calls in place of 3.
On real processes the longest waits are now 15 s for the target that slows, 11.5 s for the one that hangs, and 0.7 s where four payloads in five are refused, which was 101 s.

## Calls that do not end

A call that hangs and one that lasts an hour by nature look alike. A limit that only answers can raise would let 16 long calls hold up the rest, which was the fault of [the old window](bugs/two-slow-calls-fill-an-old-window.md).
So while none ends, a Go performer gets 16 more each second, and a target, whose timeout ends every call, gets one more every few seconds. A busy target that hangs gets half a second's calls, where it got 1,024.

## Cost

- A cold host needs a round of calls for each doubling. Two tests of stops start 35 calls of 700 ms within 150 ms, which no host can know to be safe. `min_calls` lets a target say so, and those tests use it.
- The first calls of three hosts are twelve. One worker that takes 500 ms reached 9.5 s of its 10, and a slower one needs `max_calls`.
- A target that slows up to sixfold is held to 4 calls for ten rounds. One that so comes over half of the way from its best time to its timeout stays at one call until the timeout is raised. The status then shows it as slow.
- A Go performer that hangs until a timeout of its own of 10 s gets about 160 more calls meanwhile.
