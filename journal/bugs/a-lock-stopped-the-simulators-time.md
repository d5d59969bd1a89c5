# A lock that was held through a flush stopped the simulator's time

- **Found by** CI. One seeded day hung until its limit of five minutes, in one run. Earlier runs of that seed had passed.
- **Cause.** A tractor's count of [deaths](two-deadly-items-on-a-tractor.md) is flushed under a `sync.Mutex`. Once calls were counted too, a handler's turn could wait for that lock. A simulated flush is a sleep, and fake time stands still while anything waits for such a mutex. A real process only waits for the flush.
- **Fix.** `syncx.Lock` is a channel, on which a goroutine may wait. The list of abandonments, which is stored likewise, uses it too, and a call's trial no longer ends under a `sync.Once`.
- **Cost.** A channel in place of a mutex, twice for each handler on a tractor.
- **Test.** The seeded days. None makes that wait certain.
