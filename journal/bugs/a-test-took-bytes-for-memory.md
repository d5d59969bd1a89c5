# A test of the store's memory failed one run in eight

- **Found by** a model's run of the store's tests, many times over.
- **How it showed.** `store.TestASlowDiskHoldsUpApplyOnlyOnceMemoryIsFull` missed its margin of 30% by half a point, and then hung, since nothing freed its stalled disk.
- **Cause.** It judged the memory in use by the bytes of the entries applied. But a table takes memory in blocks of 64 KiB, and how full the frozen table's last block is depends on when the checkpointer wakes. Seven blocks used to come to just under the bound, so an eighth was taken, and 38 to 43 entries fitted. Since the replica's trail was added they come to just over it, and 32 to 37 fit. The store keeps its bound either way.
- **Fix.** The test now checks the memory that the store counts: over the bound, and by at most a block and an entry. The entries must fill all of it but the last block of each table. That is tighter above, and allows one entry fewer below.
- **Cost.** None.
