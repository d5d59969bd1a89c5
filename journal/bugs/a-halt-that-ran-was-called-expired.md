# A halt that ran was called expired

A tractor ran a saved halt within its window, offline, and was taken over. The server saw no release, and called the halt off at its latest start.
The basis was right, `GIVEN_UP`. But the reason said "it expired", and so did `Outcome.Expired`, which promises that the action never started.

Both went by `unmet`, which says only why a commitment is no longer wanted. The proof is in the basis. So a harmless action that was in doubt at its
latest start, and was then cancelled by a ruling, was `Expired` too. `Expired` now needs the basis `UNSTARTED`, and a halt's reason says that it may have started.

Leaving the halt in doubt would be as true. But it would ask a person to rule on each one that a takeover finds, though it is harmless by declaration.
