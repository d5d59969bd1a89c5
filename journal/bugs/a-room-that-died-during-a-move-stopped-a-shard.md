# A room that died during a move within it stopped a shard

**Found** by a reading of the code, and shown in memory. [The design](../rooms.md#a-room-that-dies-during-a-move) had only narrowed it.

**Cause.** Between a promotion and the removal that follows, one room had two of four voters, and a quorum was three.

**Fix.** Such a promotion now names the voter that it replaces, and the four are Raft's joint membership. A quorum is a majority of the old three and of the new three: any three, or the two that stay.
The restart rule asks every voter and counts no majority, so it needed only a new test of which servers are a quorum. I had expected to rewrite it.

Raft leaves a joint membership only towards the new voters. If the move is called off, a replica passes through those on its way back, and a leader steps down first so that it commits nothing under them.

**Cost.** An election when such a move is called off. Version 5 cannot read the membership, so it is used only once an upgrade is finished.
The status still counts three of four for that moment, which errs towards a warning.

**Tests.** `node.TestAShardOutlivesARoomThatDiesDuringAMoveWithinIt`, `multiraft.TestAReplacementOutlivesThePairOrAnyOneVoter`, `multiraft.TestOnlyTheVotersThatStayAreAQuorumOfTwo`,
`multiraft.TestRandomFaultsDuringReplacements`, and `PARTNER` in `spec/stranded.pml`.

The first used to watch the site's status for four voters. They now last too briefly to show there, since no change waits for the far room. So it watches the leader's replica, and still fails without the fix.
