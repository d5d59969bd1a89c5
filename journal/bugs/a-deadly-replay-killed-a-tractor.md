# An event that killed as it was replayed killed its tractor at every start

**Found by** a model's reading, and shown on real processes: a new `Version` whose `apply` overflows the stack at one saved event.

**Cause.** A tractor named its handlers' inputs and its encoder before they ran, but not the code that rebuilds the state.

**Fix.** The snapshot or entry is named too, by its position, so power cuts in a long replay fall on different suspects. After four deaths the subject refuses requests as `subject_stopped`,
for a minute, then ten, then an hour. The tractor goes on syncing, and the status names it. The same run now has 4 deaths.

**Cost.** Two small writes for each entry that a tractor replays, unflushed. Such a subject cannot hand itself over, so it takes a takeover to bring it ashore.

**Test.** `edge.TestATractorStopsReplayingAnEventThatKeepsKillingIt`.
