# An undrained server was called safe to stop

- **Found by** a model's test run.
- **How it showed.** `tessel server undrain s1` printed `s1: active, safe to stop`, in 5 of 5 tries on real processes, while work was on its way back to s1.
- **Cause.** The state comes from the site map, and `safe to stop` from the server's last report, which was older.
- **Fix.** Status drops that word, and `drained`, for an active server that reports no reason of its own to drain: a stop, trouble with its disk, or slowness. It then printed `active` in 5 of 5.
- **Cost.** None.
- **Test.** `node.TestAnUndrainedServerIsNoLongerSafeToStop`. With one round it caught the bug in only 7 of 20 runs, so it has twenty.
