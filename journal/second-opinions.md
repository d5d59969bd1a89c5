# Second opinions

**Problem.** Only a leader answers, and replicas are compared about every 10 s. Until then a leader that had lost a row said that a handled request was not found, and one that had lost or misread a key granted it again.
Version 5 had a bug of that kind. Two tests showed it on one replica. `node.TestALeaderThatLostAKeyDoesNotGrantItAgain` and `node.TestALeaderThatLostARowDoesNotSayThatNothingIsFound` show it on three, and fail without the fix.

**Design.** The leader holds the answer, and puts a question to both other voters. Each applies the log up to the question's index, and gives its opinion. The first that agrees lets the answer go. [Asking less often, and only one](keys-in-two-entries.md#around-the-confirmation), was tried.
Followers hear of a commit up to 20 ms late and apply it up to 40 ms later, so a question hurries both. It is off until the upgrade is finished, since version 6 gives no opinions.

## What I guessed wrong

| Guess | Why it fails | Now |
| --- | --- | --- |
| Equal trails confirm everything. | A row that vanishes after it was written changes no trail. | For an absence the other replica runs the query itself. |
| If the other finds it, give its answer. | The other may be the faulty one. | The leader reads again at the other's index, since the row may only be new. If it still finds nothing it needs the third's word. |
| The next comparison mends the leader. | Slices name the rows that the leader has, so never the one that it lost. | The opinion lists the rows that were found, and they go in a slice at once. |
| A follower that lacks its sealed keys can just abstain for that entry. | It has applied the grant on the leader's word. The claim comes again, both find a live row, and the trails agree. | A batch of claims is checked against the digests as it is applied. A claim that comes again comes alone, and the follower then checks that every other owner in any sealed generation has given the key up. That needs no memory of what it took on trust. |
| Put the trail in Raft's acknowledgements. | A follower acknowledges before the entry is committed, so before it may apply it. The trail would be a round old. | A question of its own. |

## The cost, and confirming every receipt

Three servers of four cores on one machine of 32, three runs each, in turn. `tessel bench --local --server-cores 4 --seed 2711 --action process`, with `--concurrency 1`, `--concurrency 16384`, or `--rate 15000 --freeze-at 2s`. No run had an error.

| With `--keys` | Before | Grants confirmed |
| --- | --- | --- |
| One caller's median, ms | 5.0, 5.4, 6.1 | 6.1, 5.3, 5.5 |
| Peak, thousands a second | 29, 55, 60 | 49, 56, 59 |
| Median at 15,000 a second, ms | 15.4, 14.7, 14.5 | 23.0, 18.9, 18.4 |
| CPU there, µs each | 378, 369, 369 | 471, 458, 460 |
| Away after a freeze, ms | 175, 130, 164 | 180, 174, 204 |

| Without keys | Grants confirmed, so nothing is asked | Every receipt confirmed |
| --- | --- | --- |
| One caller's median, ms | 2.8, 2.8, 2.6 | 3.4, 3.7, 3.3 |
| Peak, thousands a second | 77, 75, 80 | 75, 78, 78 |
| Median at 15,000 a second, ms | 6.5, 6.4, 6.0 | 7.9, 8.6, 8.5 |
| CPU there, µs each | 306, 310, 296 | 415, 419, 416 |
| Away after a freeze, ms | 162, 157, 150 | 97, 165, 163 |

I had expected the peak to fall. It does not, since batches are large there and a question covers a whole one. The cost falls on ordinary load, where batches are small.
Keyed work may be away about 20 ms longer, which is within these runs' spread.

**Chosen:** grants and absences only. Confirming every receipt makes each step wait a third longer and cost a third more CPU, all day. It also makes every step depend on a follower's store:
with one server down, a checkpoint or a replay on the other would stop the shard, where today it needs only that one's log. And it would still not cover reads that find something.
It is the commit "Have a second replica confirm every receipt", which was reverted.

**Left.** Between comparisons a leader that has lost a request's row can accept that request again. A replica that was copied from a faulty leader can confirm its fault. A bug that all replicas share is confirmed by all.

## Beside other features

| With | What happens | Test |
| --- | --- | --- |
| A failover, a dead follower | Either follower will do. A silent one is not waited for. | `node.TestEitherFollowerConfirmsAtOnce` |
| A faulty follower | The other confirms, and the faulty one is rebuilt. | `node.TestAFaultyFollowerHoldsUpNoGrantAndPlantsNoAnswer` |
| Sealed and archived keys | The follower reads them wherever they are. A key that was given up is granted again. | `store.TestALeaderThatMisreadsItsSealedKeysTwiceGrantsNoUsedOne`, `store.TestASecondReplicaConfirmsAKeyThatIsNewOrKeptOrWasGivenUp` |
| An abandonment, a restore | A sole voter needs nobody. | The seeded days |
| An unfinished upgrade | Nothing is asked. | The tests of upgrades |
| Tractors, other sites, TypeScript, retiring, parked handlers, full inboxes | Their claims and reads take the same path. | |
