# A ruling on echoes was dropped while an earlier one waited

- **Found by** a reading of the code, and then shown on real processes.
- **How it showed.** A ruling waited for a tractor that was off. An echo's message then came, and a second ruling answered that two echoes become new work. Once the tractor was back, one was still an echo. Nothing repeated.
- **Cause.** An inbox held one such ruling. But a ruling meets only what is ahead of it in the inbox, and what was spent or outlived when it was made.
- **Fix.** A ruling is kept unless the inbox's last item is one that ends as much. So a script that repeats it still fills no inbox.
- **Cost.** One more step for each ruling that adds something.
- **Not taken.** Replacing the one that waits. A tractor may have taken that offline, and its steps would be rejected.
- **Test.** `shard.TestARulingEndsWhatItCountsThoughAnEarlierOneWaits`.
