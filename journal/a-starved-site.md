# A starved site

**Problem.** Three servers shared one core with six busy loops, which left each a ninth of it. They were offered 20,000 keyed commitments a second for 17 s, by callers who wait 2 s.
They can settle about 600. Instead they settled almost none, and were still stalled 40 s after the load was to end. Meanwhile a probe opened a commitment by HTTP four times a second.

**Cause.** A server on full cores already took [what it answers in 100 ms](commitments-under-overload.md). But that rule had fixed floors: a first crowd of 2,048, a least of 1,024, and 128 in flight for each stream however much was open.
Here each of those is seconds of work. Waits for settlements then ran out, and each became a read. Hundreds of goroutines stood before the heartbeats, links fell silent, and each failover woke thousands of subjects. That kept itself going.

**Decision.** One rule, with no floor that matters: a server on full cores works on what it has lately finished. All shares are fractions of that.

| Build | Probes settled in 2 s, of 68 | Their median, s | Load settled in time, a second | Calm after the load, s |
| --- | --- | --- | --- | --- |
| Before, three runs | 4, 12, 10 | 2.1, 2.5, 2.7 | The load did not end. | Over 40 |
| No floors: 64 and 100 ms of work, from 512 | 14, 14, 49 | 2.3, 2.2, 0.6 | | Over 18, over 9, 0 |
| A late look is no calm, from 256 | 67, 56, 49 | 0.9, 1.2, 1.0 | 336, 269, 256 | 0, 0, 0 |
| 64 and 300 ms, which spares quick servers | 45, 17 | 1.7, 2.2 | 172, 5 | 0, 0 |
| **32 and 200 ms** | 67, 67 | 0.5, 0.5 | 563, 650 | 0, 0 |

The machine was busy throughout, so the ninth of a core was worth more in some runs than in others. Calm means that each later probe settled within 1.2 s.

## Wrong guesses

- **That removing the floors would do.** A trace showed the crowd steady at 80, and then at 744. The waiting stream had itself gone 250 ms without a core, which looked like a time with no crowd, so the size doubled twice just when the server was worst off.
  Now a stream that waits counts as a crowd however late it looks, and the size doubles only on evidence of a free core.
- **That a small start is free.** With 256 and 100 ms of recent work, healthy servers at their peak held streams back after each stall, and were slower in three pairs of four. So a calm server starts from half a second of its recent work,
  and a crowd that is answered quickly grows fivefold. In a trace of a peak, streams were then held only in the first 300 ms. A busy server that inherits another's callers is not held at all.

## Not built

| Option | Objection |
| --- | --- |
| Scale the floors by the CPU that the process gets | The kernel shows a wait for a core, a quota and a host's steal in three ways. What the server finishes covers all three, and costly handlers too. |
| Refuse streams' requests by their age | [Tried before](commitments-under-overload.md#options): a refusal costs a good part of a step, and comes back. |

## Requests that come alone

HTTP and unary calls were never held back. They are now refused while the server has over a second's work on full cores, and they have more than one stream's share in flight. So a light caller is served beside a flood on streams.
With 2,400 HTTP callers on the same servers, 17,202 requests were refused and 1,769 saved, and the site was calm 1.2 s after them.

That refused a light HTTP caller with the flood. So lone requests are now counted by caller, in a fixed table, and a full server still takes 32 from callers who have at most 8 in flight.
The 32 bound a flood from thousands of addresses, in which every caller looks light. This is one run of each, with the flood from one address and the probe from another:

| | Probes saved, of 68 | Refused | No answer in 5 s | Median answer, s | The flood: saved, refused |
| --- | --- | --- | --- | --- | --- |
| Callers not told apart | 2 | 65 | 1 | 0.6 | 1,343, 19,389 |
| Counted by caller | 52 | 0 | 16 | 3.4 | 1,243, 19,463 |

## Still wrong

- In that flood no probe settles within 2 s. Reading and refusing 1,000 HTTP requests a second takes much of a ninth of a core, and a refusal alone waits 0.6 s for it.
  Holding the flood's refusals back for seconds would slow callers who wait for them, and no others. It was not built, since a refusal should be quick.
- The first crowd is still 1 to 3 s of work there, so probes were late for the first 4 s.
- A load that is already queued, such as timers, wakes and messages, has [its own pace](callers-first.md), and costly handlers [theirs](costly-requests-for-many-subjects.md). Their two known issues stand.

**Tests.** `gateway.TestAStarvedServerTakesUnderASecondsWork`, `TestAStarvedServerRefusesLoneRequestsBeyondTheirShare`, `TestAFloodOfLoneRequestsLeavesRoomForLightCallers`, `TestAQuickServerTakesABurstWithinTwoRoundTripsAndABusyOneAtOnce`.
Two older tests of the crowd's size stated the floors, and now state these.
