# Requests that awaited their settlements stalled a site

- **Found by** a model's test run on real processes.
- **How it showed.** With a target down, 20,000 waiting requests a server, of the 131,072 allowed, held other subjects up for 4 to 12 s. Healthy servers were taken for silent.
- **Cause.** After a few seconds each waiter became a goroutine that read its commitment twice a second, and whenever its subject's journal grew. Those that came through another server also held the leader's places for queries, which loads need.
- **Fix.** A leader notes the hashes of the ids that it settles. A server follows those with one query for each shard, and reads commitments in batches with another: once as a wait begins, and again when its hash comes. After a new leader, or if it falls 8,192 behind, it reads them all again. A waiter has no goroutine.
- **Cost.** One more round trip for a settlement that is not made on the caller's server. A server with a waiter gets 8 bytes for each settlement of that shard. If over 256 waits run out at once, the others say how their commitment stood when it was last read.
- **Test.** `settle.TestAsManyRequestsAsMayWaitAreReadOnceUntilTheyAreSettled`, `replica.TestAWatcherIsToldOfEverySettlementOrOfAGap`. On real processes, with 55,000 waiters a server, other subjects waited 0.11 s at most. With 7,500 requests a second on three servers of two cores, which fills the limit, they waited up to 2.4 s and none failed, but a server was twice taken for silent. That was one run, and its cause was not looked into.

Waking by subject would not do: the subjects that wait are the ones that grow. Longer polls would keep two goroutines for each waiter.

A tractor's waiters still poll one by one. The site bounds those at 32 for each tractor.

## A failover at the full limit

A model ran 7,500 requests a second three more times, on three servers of two cores and a machine with a load of 45 to 110. Each figure is one run.

| Run | Other subjects' longest wait | Their requests that failed |
| --- | --- | --- |
| No fault, and no server was taken for silent | 0.18 s | 0 |
| No fault, but servers were taken for silent 32 times | 3.2 s | 8 |
| One server frozen for 0.6 s | 1.8 s | 2 |
| The same, with requests that do not wait, in a fourth run | 0.65 s | 0 |

So waiting is cheap, and a failover with waiters is not. The likely cause, from a profile and by reading: a client sends all that a silent server held again at once, each is looked up,
and every waiter's commitment is read anew. That load may silence the next server. Why the first fell silent is not known; a collection took up to 0.4 s.

**Fix.** A server tells its streams how many requests it holds for settlements. When the Go client leaves it, each such request that is over 0.6 s old waits a random share of 0.2 ms times that number, within its bound.
So all clients together send about 5,000 a second, with no word between them. Pacing each client by its own count would have missed a crowd of small ones.

With 110,000 waiters on three servers of two cores, one server was frozen for 0.7 s. In two runs each, side by side on a busy machine, other subjects waited 1.4 s at most before, and one request failed. Now they waited 0.17 and 0.54 s, and none failed.

**Cost.** After a failover a waiter hears of its settlement late, by up to 26 s if its server was at the limit, and never past its bound. A caller with another client must spread its own retries.

**Tests.** `client.TestRequestsThatAwaitedALostServerHoldUpNoNewOne`, `client.TestTheWaitersOfManyClientsComeBackAtOnePaceAndEndAtTheirBounds`.
