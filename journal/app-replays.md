# Replaying a large TypeScript state

## The problem

A vessel with 8,000 boxes (about 400 KB) took 500 steps of ten small events. After a restart it was `subject_stopped` for good, and each try killed its host's shared child.
Three choices met. The child decoded, checked and encoded the whole state at each event, about 8 ms. The host held events back until they outweighed the state, so one call had thousands.
And a snapshot was not due until then either. The call's silence passed for a hang.

The work at each event has a purpose. If one event stores an object in two places, or stores a module's constant, and the next changes it, the result must not depend on whether a snapshot fell between them.

## Options

Milliseconds for each event on that state, in sketches, one run each on a busy machine. One event changes a box by its index, and the other looks for it with `find`.

| Between events | By index | With `find` | |
| --- | --- | --- | --- |
| Encode and decode, without the check | 3.2 | 3.5 | With smaller calls no child died, but the replay took 40 s and a read timed out. |
| Nothing | | | A replay could differ from the live run, so it was not tried. |
| A proxy that sees what is written | 0.002 | 0.58 | Best by far for keyed states, but no better for a search. `structuredClone` refuses a proxy, and exactness would rest on every trap. Only sketched. |
| **A deep copy that also checks** | 0.65 | 0.65 | Chosen. Events get plain objects, and one test compares it with JSON itself. |

The guess was that a copy would be 20 times as fast as JSON. It is five. Spreading each object gained nothing.
With its checks the real one takes 0.91, 0.93 and 1.12 ms, so by itself it would leave the vessel a replay of 5 s.

## Bounds

A copy still takes time in proportion to the state, so three bounds go with it:

- A snapshot is due once events times size reach 256 MiB. So a replay from the last snapshot copies no more than that at any size. The vessel gets one every 700 events or so, and so writes more in snapshots than in entries.
- The host holds back at most 64 MiB of copying, which bounds a standby's first step.
- The child ends a replay's turn after 100 ms, and says how many events are left. No bound on size could do that for an `apply` that is sound but slow.

With all of them, the read took 1.0 s and the first step after the restart 1.2 s, and no child died.
A load that passes over every snapshot still copies the state at each event of the journal.
