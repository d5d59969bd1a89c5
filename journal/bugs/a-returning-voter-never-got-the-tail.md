# A voter that came back never got the witnesses' tail

**Found by** CI: seeds 284 and 816 of `TestManyRandomFaultsWithWitnesses` waited in vain for a write. They had passed until a wait at the start changed by 20 ms, which was at first suspected. It had only moved the schedule.

**How it showed.** The leader sent an entry to the witnesses alone, and lost its disk. It and a lagging replica restarted, and went on without the third voter, which was cut off. When that was back, all three were up and no leader was ever elected.

**Cause.** The witnesses' [tail](../one-round.md) set the floor, and continued only the third voter's log. Tails were offered only to the voters that had answered before the seal. So the third stayed one entry below the floor, and its requests for votes were dropped.

**Fix.** A voter that was shut out is offered the tail once it answers. `spec/restart.pml` already lets any replica take one at any time.

**Cost.** None. It was shown in the package's simulation only: the entry must reach both witnesses and no replica.

**Test.** `multiraft.TestAVoterThatWasShutOutGetsTheTailWhenItIsBack`.
