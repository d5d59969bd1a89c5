# The automatic give-back undid a takeover

- **Found by** a model's test run on real processes.
- **How it showed.** A tractor linked while an operator took its subject over. The takeover was acknowledged, and the next entry handed the subject to the tractor.
- **Cause.** The leader decides from what it has applied, and its wish bore only the epoch. A takeover or hand-over that was proposed first changes no epoch until the next holder begins.
- **Fix.** The leader's three moves for tractors name the holder and the pins that it saw, and the shard ignores one if they have changed. The other two, read in the code, are takeovers: one when no host can hand over, and one from a tractor that cannot read its subject.
- **Cost.** A give-back that crosses any other change waits for the next look, half a second later.
- **Tests.** `edge.TestAGiveBackUndoesNoTakeover`, `shard.TestALeadersOwnMoveUndoesNoDecisionThatLandedBeforeIt`.
