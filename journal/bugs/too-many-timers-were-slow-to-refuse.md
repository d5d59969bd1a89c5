# A step with far too many timers was slow to refuse

**Found by** a model's test run on real processes.

**How it showed.** A TypeScript step with 30,000 timers ended `unknown`, and not `too_large`.

**Cause.** Each timer searched the earlier ones for its name, which is 450 million comparisons. Go's `Decision` did the same.

**Fix.** Both use `Output.SetTimer`, which stops searching past twice the limit. The host already lets the last of a name count. The run on real processes was not repeated.

**Cost.** None.

**Test.** `kind.TestFarTooManyTimersReachTheHost` takes under a second, and ran into a timeout of 30 s without the fix.
