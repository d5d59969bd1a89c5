# A full disk ended a server, as Pebble spun

- **Found by** a test of full disks, and [left as having no cure](../sick-disks.md#room).
- **How it showed.** A store that was opened with no room for a new manifest never came back from `Open`, and the process exited where it should wait for room.
- **Cause.** Pebble expects a failed write to end the process. If it goes on, it repeats the flush for ever.
- **Fix.** Pebble never sees a write fail. The first failure fails the store, and from then on its writes, flushes and renames go nowhere and succeed. So it finishes and closes, and the disk is as after a crash.
  Every caller already asked for the store's failure after each change.
- **Cost.** None.
- **Test.** `store.TestAStoreClosesWhicheverWriteFindsNoRoom`. Its first form passed without the fix: only a store that is opened again flushes in `Open`.
