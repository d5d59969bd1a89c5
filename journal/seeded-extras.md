# What the seeded days did not meet

## The problem

Over 10,000 seeded days had passed when reviews of 09dcc66 found late requests, late operator calls, a 30-minute stall after a reboot, starts that
failed on `EIO`, lost steps after a repair, and timers that one clock fired. The days could not have found most of them. No cut outlasted a request's
30 s, a machine kept its boot id for ever, only one disk of a site forgot at a time, and the kind sent no messages and set no timers.
Nothing judged what became of an operator's call either, so a late drain showed only if it happened to block a removal.

## What was chosen

**Extras, each with its own dice.** Drawing more from a seed's first stream would have changed every known seed's day. An extra's dice come from the
seed and its name. With `-plain`, seeds 32480, 42268, 700132 and 700532 print the fleet, load and faults that 09dcc66 printed.
It also let each extra be turned on as its fix arrived.

**Operators' calls are judged as writes to a register.** Every call is noted with its start, end and answer, those of the scenario too. A server's
last state must come from a call that was not refused, and that no accepted call began after. The other option was for each late call to check its own
target, and to be excused if anything else touched it. That would have judged only the calls that were made for the purpose. The register also found
late calls on days with no such extra: seeds 27, 53, 116, 136 and 143.

**A bad sector is a mark in the file.** A list of bad paths would have had to follow renames, recycled log files and copies of the disk.
The mark does that by itself, and a write over it mends the sector.

**Two disks are lost only after the audit.** Amid other faults the third replica may lag, and a loss would then be within the promise. In the calm, any loss is a fault.

**Timers are set and timed by a clock that no fault moves.** The caller gives the due time, and the handler records the true time. An entry's
own time would have come from the clock that is under suspicion.

**Short lives in place of long cuts.** A cut of 10 minutes would be a dozen times the longest day. The cuts last 7 to 50 s, and their requests have 2 s to live.
So no day meets a request that outlives the memory of its id. A test in `internal/node` does.

## Does it find the faults?

The extras ran one at a time on the runtime of 09dcc66 with none of these fixes, from seed 1. Only failures of the named kind are listed.

| fault | extra | seeds tried | seeds that found it |
| --- | --- | --- | --- |
| One server's clock fires timers early | `mail`, `wrong-clock` | 100 | 21, first 1, 9, 14, 15, 18 |
| A queued request runs after its time, when a cut heals | `long-cuts` | 200 | 45, 119, 125, 160 |
| A drain lands after its undrain | `late-calls` | 150 | 10, 28, 68, 74, 81, 108, 116, 117, 136 |
| A removal lands after it was refused or called off | `late-calls` | 150 | 103, 113, 143 |
| A real reboot stops a tractor's actions | `reboots` | 50 | 5, 11, 19, 20, 27, 38 |
| `EIO` stops a server from starting | `bad-sectors` | 100 | 24, first 2, 3, 8, 12, 13 |
| `EIO` stops a tractor from starting | `bad-sectors` | 100 | 6, 42, 44 |
| Two forgetful disks after a repair lose a step, or leave a shard short for good | `lost-disks` | 200 | 117, 92 |
| Founders with empty disks found the site again | `lost-founders` | 100 | 39, 75, 81 |

`rough-founding` found nothing in 60 seeds. The loss after a repair is the rarest find, at one day in 100, so CI's 400 seeds meet it only a few times.

## What they found in the new code

| seeds | what happened | outcome |
| --- | --- | --- |
| 1212 | After a burst of power cuts, a subject with no bad handler was set aside for good. Its requests and messages never ran. | Fixed: hosts that overtook each other had counted as deaths. |
| 10372, 10923, 11113, 11151 | A tractor never got its subject back. | Fixed: each link is now told the tractor's code. |
| 1270 | A clock that was 1 s ahead fired a timer a few milliseconds early. | The site's time is right to within a round trip. The checker now allows 1 s while one clock is ahead, and nothing while none is. |
| 5072, 10798, 11193 | A request with 2 s to live was saved after a cut, just after a lookup had not found it. | Its holder had decided it in time, and its shard had no leader to fence that holder. The day now goes by the entry's time. |

Those came from about 2,300 days. After them, seeds 200000 to 200999 all passed.

## Two failures in 6,000 more days

Neither judge was changed.

**4004012: a request with 2 s to live ran after 6.7 s.** It was sent to a server that was frozen for the next 3 s, and then cut off and frozen again. Only the wait on its host
and its first step went by `queue_seconds`. Every hop before that was allowed 10 s, so a request could outlive its time in a socket and be taken as new. Now the stream from the caller, the
wait in the first server, the hop between servers and the post to the inbox each allow `queue_seconds`, if that is less. The floor is 2 s, because a hop is timed from a reading
that is a round trip old. The day's log does not name requests, so the hop that was to blame is inferred from the faults' times. Tests showed the stream's part before the fix.

The limits still add up over hops. Carrying one age along would add up their readings' errors instead, and refuse fresh requests, so it was not built. The hop from a tractor keeps 10 s, since its reading can be as old as the link's last message.

**4004115: requests with 30 s to live expired after 8 s.** They were queued for a tractor, which had nothing to do with it. Two of three clocks had been two days slow, and were put right
0.1 s before the first was sent. The servers compare clocks once a second, so the site's time was still two days slow when it stamped their expiries. After the power cut that followed, those stamps counted.

Excusing a second more in the judge was the other option, but most clocks were right for the whole life of those requests, and that is all that the promise asks. A server that knows of a
clock that is far from the site's time now asks the others again before it stamps an expiry. That takes 10 ms or a round trip, and 200 ms at most. While the clocks agree it asks nothing.
So if all were wrong alike, a server whose own clock is the last to be put right can still stamp a wrong expiry for a second.

| seed | runs that failed before | after |
| --- | --- | --- |
| 4004012 | 11 of 48 | 0 of 48 |
| 4004115 | 12 of 12 | 0 of 24 |

## Wrong guesses

- The register first compared the host of a pin with the one that was asked for. A drain moves a pin, so about 3 days in 100 failed wrongly. It now asks only whether there is a pin.
- Whether a host had lost a call's reply was first read from the commitment's reason for doubt. That keeps the first reason, such as a fence. The simulated client is now asked.
- The failed set-up of a tractor with 400,000 steps was put down to its load's slow actions, but a history's actions take no time. A tractor releases nothing while its
  uploads lag, so on a busy machine the commitments piled up to the limit, and the set-up took a refusal for now as final. With two such tractors it passed.
  With four it failed on 09dcc66 after 1.36 million steps. It now tries again, as any caller would, and the four were set up.

## Cost

Seeds 3000 to 3039, side by side on a busy machine, took this much CPU each: 3.3 s on the runtime of 09dcc66, 3.8 s on today's with `-plain`, and 4.5 s with extras.

## Commitments at 5,000 a second

Five servers ran for 90 s, with two kills, two freezes, three cuts, a drain and a rolling restart. Two runs each, on a 32-core machine that was busy with other work.

| crane | commitments | carried out once | cancelled, never run | left in doubt | needlessly |
| --- | --- | --- | --- | --- | --- |
| can be asked | 450,428 | 450,413 | 15, all under a chosen key that a check closed | 0 | 0 |
| | 450,428 | 450,411 | 17, the same | 0 | 0 |
| cannot be asked | 450,428 | 450,195 | 0 | 233 | 0 |
| | 450,428 | 450,009 | 0 | 419 | 0 |

Before commitments were released again, the short version without a check cancelled 2 of 12,016 that had never run.
For these runs the stand-in crane's client was changed to time out in two parts. With one timer, a host that wakes from a freeze could drop the
connection before it had read the replies that were waiting. That would be the simulator's doubt, and not the runtime's.
