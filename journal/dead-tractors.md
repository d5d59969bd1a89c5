# The job of a tractor that dies in a hand-off

With the default lease, a dead tractor held its job for 30 minutes. A trial of the first release saw 25 futile offers in 100 s, and status said that all was well.
After a lapse, a server with the same performer hauled for the dead tractor. The lease cannot be shortened: it must outlast a lane of 10 minutes.

## Who checks

| Option | Why not |
| --- | --- |
| Take the subject over once it is overdue and silent, and let the server check | "Overdue" is the site's view. The tractor may have finished in time, in a lane, and every step that it recorded there would be rejected. |
| Let the shard settle the commitment beside the journal | The tractor may have settled it too, and only the holder writes. Nor would the job hear of it, since the tractor's handler sends that message. |
| Have the runtime check the tractor's commitments and tell a named subject | The site does not know of a commitment that was opened offline. |
| **Let the job ask the crane about the key** | Chosen. It needs nothing of the tractor's subject, and a closed key covers commitments that the site has not seen. |

So a lookup is an ordinary commitment of the job, and no rule for commitments changed. Either answer fulfils it. Had a closed key cancelled it, an operator's
ruling would have looked the same, and the rules for closed keys would have applied to the lookup's own key. `spec/reassign.pml` checks the scheme with no lease at all,
and finds a second lift if silence, or a key that nobody has claimed, is taken for proof.

## Hearing of silence

A message from the tractor's shard would have needed a list of subscribers, and a place in the order of a journal that only the absent tractor writes.
Every server already knows which tractors are heard, so the listener's own shard can tell it. A timer with a condition brought saving, replacing, cancelling, limits and
display with it. It is level-triggered, so a change of leader loses nothing, and "overdue and silent" is one timer.

## What the first version got wrong

Both were found by reading it, after its tests had passed.

- The spare got the job's old deadline. It was overdue at once, so its first lane would have closed its key too, and the next tractor's after that. It now has as long as the first had.
- A tractor that comes back on a new disk is heard, so the job does not ask. But it waited out the earlier run's lease before it checked. An overdue commitment
  is now checked during that wait. The closed key is what makes a check safe, and the wait only spares a run that may still be at work.

Still open: such a tractor takes new jobs during its wait, and cannot start them. The wait is shown, but a handler cannot see it.

## Result

On real processes with default settings the job ended 0.3 to 5 s after its deadline, with one lift; docs/hand-offs.md has the table. Of that, 1 s is the example's gap between
offers and 1 s the spare's hand-off. A tractor that dies at the deadline adds the 2.5 s that it takes to count as silent.
