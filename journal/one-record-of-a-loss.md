# One record of a loss

**The problem.** After a restore or an abandonment, version 6 went on as soon as it had marked the pending work. What only lost steps knew was then taken not to have happened.
A model's runs on real processes showed it: the id `lift-1` lifted twice, so did one dated an hour ahead, and so did one chosen key. Three waits had no end but a restore: claims behind lost files of keys,
messages behind a lost segment, and the check of version 5's keys. In each case the site lacks a fact that only a person or an outside system has, and there was no way to give it.

**The design.** Both recoveries open one record in each shard that may have lost steps. [The reference](../docs/reference/losses.md) has what follows from it.

## Keys

These were weighed by reasoning, and only the last was built.

| Option | Why not |
| --- | --- |
| Claim the keys of rejected steps | [Weighed before](bugs/a-rejected-stale-request-ran-again.md). It covers one sort of lost step, and nothing frees those keys. |
| Hold claims for a fixed time | The key is as used after an hour as before. |
| Let harmless and deduplicated actions through | The key's shard does not know an action's terms, so each claim would need a question to another shard. The wait ends with one command. |
| Hold grants, and let denials through | Only the machine can tell which a claim is, so this is a verdict, and format 6 could not have it. |
| **The leader holds every claim** | Chosen. It costs one load of a pointer for each command while no loss is open. |

The first plan for an import was a blind write of the key's row, as a new command. That needs no sealed file, but a restored backup of format 6 could not have taken it.
So an import is an ordinary claim, by a holder that no commitment can be. If the key has a holder that is not settled, the leader gives it up in that holder's name, and claims again.
A counter-example asked for that: the backup has the key with A, and A's unclaim in its outbox. In lost steps the key was freed, and B used it. An import that stopped at "held" would see the key freed a moment later.

The closing waits for tractors, since one may hold a lost release for 30 minutes and call after the outside system was asked. It goes by the barriers that the marking sets anyway.

## A site that can still go back

A backup of version 6 is restored in format 6, and that is just when the record is needed.

| Option | Result |
| --- | --- |
| Nothing until the finish | The first restore after an upgrade would repeat keys. |
| Take any loss under a day old as open | It ends by the clock, and it stops the keys of a site that version 6 restored yesterday, in the middle of its roll. |
| Finish the upgrade in the restore | No way back, on the worst day to lose it. |
| **Three marks in rows that every release writes** | Chosen. The command that notes an archive's mark stores a row under any number, and nothing reads another's. Version 6 applies it to the same bytes. |

## Dates

- A request with no date is refused where it enters the site, after one read of its shard, so no handler runs for it and no format is needed. A request can pass that place and then wait through an abandonment, so from format 7 the shard asks too.
- The first guess was that only callers' own ids need this. But a name that a server made has the era and not the abandonment, and an HTTP caller sends it back with no date. So a server dates such a name on its first way, and any later one is a retry.
- A test of frozen servers then failed: one that thawed took in a new request before it heard of its own abandonment, and the survivor asked for its date. So a server also dates a made name by its arrival whenever it must send that again.
- Both clients dated a caller's id by when they first saw it. After a caller's restart that is the wrong date, and the retry would run. The first fix had them give none. The conformance tests showed its price:
  wherever `needs_date` does not apply, as on a tractor of version 6, a retry that version 6 refused would run. So they still give it, marked as `dated_by_client`. That can show a request to be old, and never to be new.
  The Go client of version 6 makes its dates from the era, so a site knows those too.
- A date that is ahead must be refused when it is first sent, since after the loss it looks new. With no margin, a clock that is 50 ms ahead would delay every request. A margin of a minute would be longer than a scripted restore takes. It is 5 s.

**Cost.** One reading of the clock for each batch of requests, and one for each shard in it. After an abandonment, each step of a made id bears its date, 7 bytes. A caller whose clock is over 5 s ahead now waits or is refused, which version 6 let pass.

`tessel bench --local --server-cores 4 --warmup 3s --seed 2711 --concurrency 16384 --duration 10s --action process --keys` on 32 cores, in turns, in thousands of commitments a second. The medians of the quieter set differ by 1.4%, which is within its spread.

| | Before | After |
| --- | --- | --- |
| A first set, on a host that kept the cores waiting | 35.6, 45.6, 45.4 | 31.6, 48.7, 36.6 |
| A second | 52.1, 55.7, 59.1, 60.6, 61.9, 61.4 | 39.1, 58.7, 59.3, 58.3, 61.0, 61.9 |

## Lost files

Passing over a lost segment unasked [was tried](bugs/messages-that-abandoned-disks-took.md), and turned a wait into a loss. Now the duty that meets one lists the stretch, which it finds by doubling and halving, and goes on only once that very stretch is written off.
A readable entry between two lost segments can fall inside the listed stretch.

For files of keys, passing over whatever is lost at the moment of a read was dropped: each claim would ask every server again, and stop while one is away. The record names the files, and every replica leaves those out for good.
Digests cannot be merged past a lost file, so such a shard may gain a run of digests with each generation. That was not measured.
