# A lookup denied a request that a silent host had

**Found** by a model that [reviewed an excuse](../loosened-tests.md) in the seeded days' judge, and then shown on real processes in three runs of three.

**How it showed.** A new worker took a subject up with a request that had 2 s to live, and was frozen or cut off in the handler. Lookups said `not_found`. The worker came back, and the request was `SAVED`.

**Cause.** A [lookup asked the hosts that were heard](not-found-then-saved.md), and took a silent one to have nothing. That is true once its run is fenced, but no fence knew a run that had saved nothing.
By reading, a holder that was silent or had restarted, and was not fenced yet, was passed over too. A test found a third case: a leader that was cut off kept a request while its first load waited, and ran it when the cut healed.

**Fix.** A run *enrols* with its shard before any handler runs under it, so it is fenced like any other. A lookup needs, of the holder's run or else of every live one, either its host's denial or its fence.
A request that was on a host for over 2 s before its run enrolled is refused as `moving`.

**Cost.** One more write before the first handler of each run in a shard, which a failover may wait for. While any host of the shard is silent and not yet fenced, a lookup of an unknown id on a vacant subject is `unavailable`.

**Not taken.** The leader could remember who had loaded, with no write, but its successor would not know them.

**Left.** Runs enrol from format 4, so the old answer lasts until all of a site's servers are upgraded.

**Tests.** `node.TestARequestThatALookupDeniedDuringACutIsNotSavedAfterIt`, `node.TestARequestThatALookupDeniedAtAnyMomentOfACutIsNotSaved`, `node.TestARequestThatALookupDeniedIsNotRunByAHostThatWasCutOffBeforeItsFirstLoad`.
The seeded days no longer excuse a save after a denial.
