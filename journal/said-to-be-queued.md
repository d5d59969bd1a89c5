# A request that was said to be queued, and then refused

## The problem

Every request to a tractor passes through its inbox. If the caller had not asked to queue it and its handler failed, the waiting server discarded it with that
failure, so that a typo is refused as it is on a server ([parking.md](parking.md)). The black-box check, once its handlers could fail for a while, found callers
who had been told `QUEUED` of such a request: 1, 6 and 2 in the first three runs.

The server knew only that it had not said `QUEUED` itself. A retry or a lookup through another server had. And it did say so itself if the tractor took
over 500 ms to record the discard. `TestARequestThatWasSaidToBeQueuedIsNotGivenUp` puts a retry, a lookup or a cut at 16 moments of one request.
Without the fix it lost 6 requests to the retry and 10 to the lookup.

## Options

| Option | Why not |
| --- | --- |
| Never discard | A mistyped command would be `QUEUED`, and expire a minute later. Callers of the first release get its refusal. |
| Always discard such a request | `QUEUED` would promise less for some requests than for others. |
| Discard only while the caller is connected | It narrows the race, and does nothing about a lookup. |
| **Keep in the log whether anyone may have heard** | Chosen, and the only one built. |

The item is *refusable* until it is posted again, or for 2 s of the shard's clock. The discard applies only while it is, and nobody hears `QUEUED` while it is:
a retry ends that by its own post, the first server posts again before it says `QUEUED`, and a lookup waits. The 2 s cover a first server that dies.
A tractor that answers within 500 ms costs nothing more, and a slower one costs a second write.

Between the discard and its entry, a retry hears `unknown` and not the refusal, since the same id may still be sent on board and run.

The mark was first a field of the request. Clearing it would have changed the size by which the inbox is counted, so it is a field of the item.

## A retry on board

The black-box check later found one more way, in one run of several. A caller on board was told `QUEUED` while the subject was arriving. The handler failed, and the request was parked.
33 ms later the caller's retry ran on board, failed again, and was saved as refused. That was the request's first result, so the parked copy left without running.

A server's shard would have called that retry a repeat, but it leaves ids to a tractor. The tractor now remembers which ids it has parked, or has heard to be queued,
and a failure under one of them is retryable and not recorded. A success stands, as before.

Making every failure on board retryable would cover a copy that the tractor has not heard of, but an offline program would then retry a mistyped command for ever. That was not built.
The shard [keeps such a copy](bugs/queued-request-used-up.md) instead.
