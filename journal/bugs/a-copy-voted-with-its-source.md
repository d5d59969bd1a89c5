# A copy voted with its source

- **Found by** a model, as what was left of [two wrong replicas](two-wrong-replicas-outvoted-the-sound-one.md). **Partly fixed** here, and the rest by [stopping on a tie](../a-tie-stops-its-shard.md), which replaced some of these tests.
- **How it showed.** One server lost its store, and a second restarted with a stray request. The first was rebuilt from the second, the two outvoted the third, and the only sound store was set aside.
  It showed on real processes too, with the stray request written into a stopped server's store.
- **Cause.** A copy counted as a second opinion. The same held for a replica that had fallen behind or was moved, and for a row that had changed long before the copy and was not yet compared.
- **Fix.** A server saves that a shard is a copy before it takes one, and its digests say so until all three have agreed for a whole lap. One agreement is too little, since a changed row is in no trail.
  A replica that differs from two of which one says so is *disputed*. It stops leading as before, but is neither set aside nor replaced by a copy, and the status says so until an operator decides.
  On real processes the sound store was then kept. After the documented steps to keep it, the stray request was gone and the journal whole.
- **Cost.** Two small flushed files for each copy. A replica that really goes wrong within a lap of another's copy needs an operator, and its server stays drained until then. In a large shard a lap takes days.
  If a disputed replica falls behind the logs, its shard has two copies. Digests have one more field.
- **Weighed, and not built.**
  - To remember a difference that was seen before the copy joined. The copy can come before any comparison.
  - To treat it as three that all differ, and let any of them lead. The lone replica is at least as likely to be the wrong one, and it would answer where it had been stopped before.
  - To let a dispute end by itself. A sound replica that fell behind would be copied over, and all three would agree.
- **What failed.** The first form held a `sync.Mutex` while it flushed. Simulated time cannot pass while a goroutine waits for one, and the seeded days hung.
- **Left.** The two that agree still answer, and may be wrong. It is one against one, and only stopping the shard would rule that out, which one faulty follower could then do to a sound shard.
  `node.TestAWrongReplicaThatWasCopiedGivesNoWrongAnswer` is expected to fail. A disputed replica that is moved to another server is deleted, though the status keeps the dispute.
  Nothing shows if both other replicas copy the wrong one before they are compared.
- **Tests.** `node.TestAReplicaThatGoesWrongWhileAnotherIsRebuiltDoesNotOutvoteTheSoundOne`, `node.TestACopyRemembersThatItIsOneAfterARestart`, `node.TestNoCopyReplacesADisputedReplicaUntilAnOperatorGivesItUp`,
  `node.TestACopyThatHasAgreedWithBothOthersHasAVote`, `consistency.TestACopyIsConfirmedByAWholeLapAtWhichAllThreeAgree`.
