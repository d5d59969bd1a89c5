# Upgrading with no stop, and going back

## Problem

Versions 2 to 4 each stopped the site, and stamped a data folder at its first start, so the only way back was a restore.
Leaders were meant to raise the format by themselves once every server announced it ([upgrades.md](upgrades.md)). That leaves no time to go back,
and it counted no worker or guest. Three more faults would have come with the first real change:

- A command that no list named counted as the newest format's. Raising the number made format 4 refuse `archive_marked`, which version 4 takes.
- The leader's screen saw only a command's top level, and most new fields are inside an entry.
- A tractor's mirror judged at format 0, so each rule of format 4 was off on board.

The options below were weighed on paper. Only the chosen ones were built.

## Who decides the format

| Option | Why not |
| --- | --- |
| New servers announce 4 until the finish | The status could not say who runs what, and the word to finish would still have to be stored somewhere. |
| One number in the site map | A host can hear of the map before its shard's leader does. Its step is then refused, and so is every step in flight behind it. |
| Each host learns each shard's format | Gateways, couriers and other sites need it too, and each would track a number for each shard. |
| Two numbers in the map | Chosen. The operator raises the one that leaders write. The planner raises the one that writers use once every shard has applied the first. |

So one dead shard delays the new features of the whole site. The finish is refused while a shard has no leader, so it must die within that half second.
A map can be lost in a forced recovery, so the planner also takes a shard that is ahead as the decision.

Both numbers are absent until they are 5, so an unfinished site stores version 4's bytes. A restore takes the highest format in its backup.
It used to apply its own first batch at the program's format, which would have finished an upgrade behind the operator's back.

## The version of a field

| Option | Why not |
| --- | --- |
| One table in Go | Everyone who adds a field edits one file, far from the field. |
| Whatever is not in a frozen list is the newest | It costs an author nothing, but it is the default that broke `archive_marked`, and nobody is asked whether an old host may ignore the field. |
| A proto option, and a frozen list of what releases 1 to 4 had | Chosen. The list was made from the four releases' own descriptors. A test refuses a bare field. |

The screen is built from the descriptors, and enters only fields that can hold something newer. On a step with one event and one commitment it takes
135 to 157 ns before the finish and 3 ns after it, on the leader alone (`BenchmarkScreen`, on a busy machine).

The screen is no proof for a rule: a leader of version 4 logs nested fields that it does not know. So rules go by the format, never by a field's presence.

The same marks replaced a table in the checker of exports. Its format had to rise too, or each release would have called the other's export broken.

## Old hosts on a finished site

An old server is refused at the handshake. An old guest cannot be, since its own site may go back until that is finished, and messages must pass.
So a worker or guest that is too old stays linked, counts as having no kinds, and has its runs fenced. That reuses placement as it is.

An old tractor must keep its subject. The leader looks through the subject's pending work before it hands that over.
Fields that are marked advisory pass, or a note of why a call failed would have kept every old tractor from its subject.

At first the leader also cut the inbox before an item with a newer field. That could never happen: an item's only new field is advisory, and a destination is inside
a request's opaque data. The real version 4 showed what happens instead. It parks the request for its unknown field, and runs it after its upgrade. That holds up only
one sender, where the cut would have held up rulings and moves too. So the cut is gone, a test fails if an item gains a field that matters, and the leader adds
to the parked item what it waits for.

## The mirror

Each rule of format 4 was read against the mirror. Most touch rows that it drops. One would have done harm: an undated echo takes its date from the
batch's clock, which a mirror lacks, so its timers would have been dated 1970. That rule stays off on board.

## What was wrong at first

- A tractor learnt of the finish only when it next looked at its inbox or renewed its lease. For over 20 s it refused destinations for good. Servers now wake their tractors.
- After a restore to before the finish, the screen refused a tractor's whole upload for ever. Letting it through is not enough: a `setback` is unreadable
  at format 4, and the two versions encode a rejected step's unknown fields in different orders. The leader now strips them, and marks the upload as one that can only be listed.
- A server refuses a tractor before version 4 from its first start, but only a leader of version 5 spared that tractor's lease. Under a leader of version 4 it lapsed,
  and the steps were rejected. Serving such tractors until the finish would have brought their code back. So upgraded servers renew those leases until then, which can only lengthen a successor's wait.
- The folder's stamp was raised under a plain mutex that was held over a flush, which hung 4 of 300 seeded days in fake time.

## Readiness

`/readyz` passed as soon as a server heard any leader. It now waits once, after a start, until its copy counts in each group that has a leader.
Asking that at every probe would fail a sound server whenever a replica moved to it. With one shard, the death of its leader also failed every
other server for the length of an election, so no leader must now be heard for 2 s. Whether a server can be spared depends on the others, so that is a probe of its own.

## Waits

Two sites of five and three servers, with six tractors and 280 steps a second, went forward, back and forward, and were finished. All ran on four cores of a busy machine.

| Pause after each server | Longest wait in three runs | p99 |
| --- | --- | --- |
| 5 s | 71, 86 and 99 ms | 20 to 22 ms |
| None | 459, 707 and 754 ms | 29 to 41 ms |

The long waits were first taken for the finish's, since they came just before it. They were all on board tractors; subjects on servers waited 129 ms at most.
A tractor doubles its pause before it dials again until a link has lasted 5 s, and with fifteen restarts in fifteen seconds few did.
That back-off protects the servers from a flapping fleet, and was left as it is.
