# Pebble can repeat a merge without pause while a server closes

Seeded day 271 once ran into its five minutes. It then passed 12 times of 12. The day damages disks six times.
Its stacks showed a server that had just opened its store and was closing again. It waited for a flush of its log, which takes 100 µs of fake time.
Pebble had meanwhile started about 1.3 million merges, each from the last one's goroutine, so fake time never moved. On a real clock the close would end that within milliseconds.

Pebble repeats a failed merge of level 0 at once. The store paused it in `Open`, which a merge calls to read ahead. The guess was that some damaged block fails a merge before that call.
A test failed each of the 32 reads of a small store's new tables and first merge in turn, and every case paused. So the path that missed the pause was never found.
That test had a warm cache, and no table with a deleted range or one that was cut by a copy.

A pause in Pebble's `BackgroundError` would cover every case, but it is called with Pebble's mutex held, which stops fake time too.

**Fix.** The store now schedules Pebble's merges, and allows none once it has failed. The pause is gone. `store.TestAFailedStoreStartsNoMoreMerges` counts 1 in a second, where it counted 101.
If the day's store had not failed, this does not cure it.
