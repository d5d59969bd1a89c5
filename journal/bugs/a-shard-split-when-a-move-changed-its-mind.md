# A shard split when a move changed its mind

**Found** by CI, in seed 386 of `multiraft.TestManyRandomFaultsDuringReplacements`. Two replicas applied different entries at the same indexes, and acknowledged values were lost.
The seed failed again 18 times in 6,000 runs, and never in 6,000 with the fix. Version 5 has no joint membership, and so not this bug. It came with [our own fix](a-room-that-died-during-a-move-stopped-a-shard.md).

**Cause.** A replica goes by the last membership that it knows to be committed, so each quorum before a change must meet each quorum after it.
While one voter replaces another, the two that stay are a quorum. `Remove` also let one of those two go, and the pair was then a quorum of the three that were left.

A traced run showed it. At index 96, server 2 was replacing server 1, and 3 and 4 were to stay. Entry 109 removed server 3, and servers 1 and 2 saved more entries after it.
Server 3 had entry 109 but not its commit. It was elected under the joint membership, and saved another entry 110.

A site asks for such a removal only if its plan changes between a promotion within a room and the removal that follows. It was not shown on real processes.

**Fix.** Every change goes through `members.toward`. Before a voter that was to stay is removed, an entry of its own makes the four plain voters. Three of four meet every quorum on both sides.

To refuse the removal would be shorter. But the reconciler would then need to know of joint memberships, and to drop a replica that it wants.

**Cost.** One more entry and one election, for such a removal only. It already needed three voters alive.

**Why it was missed.** `spec/stranded.pml` and the plain tests removed only one of the pair. The random tests made the bad change several times in a run, but noticed only if a cut fell just after it.
Every test of the package now checks that the quorums of each change meet. Without the fix, that fails seeds 0 and 2 of the short run.

**Tests.** `multiraft.TestAGroupDoesNotSplitWhenAVoterThatWasToStayIsRemoved` needs only a cut, and failed 5 times of 5 without the fix.
`multiraft.TestAVoterThatWasToStayIsRemovedThoughItIsDead` shows that the removal still ends. `spec/changes.pml` runs one change after another, and finds this bug as `BUG_JOINT_LEFT_AT_ONCE`.

**The search for more.** With the fix, the four random tests passed about 8,800 seeds each. A sharper variant, which was not kept, split the servers a few messages after each change or election, and then restarted them or put disks back.
It found this bug once in 600 seeds without the new check, and nothing in 40,000 with the fix.

A plain test with three groups had also once waited in vain, and its name was lost. None of the six that fit failed again, in 469 to 4,425 runs each. The likeliest is `multiraft.TestSlowDisksStillElectAndCommit`, whose leaders kept handing over to each other.
With 40 ms of jitter in its flushes it took 25 to 75 s, and failed that way once in 200. Since an heir must show a better disk (`stall.go`), it takes under 15 s in 500 of 500.
