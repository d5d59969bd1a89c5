# Two deadly items, or a deadly outcome handler, killed a tractor without end

**Found by** a model that tried to break [an earlier fix](deadly-item-on-a-tractor.md), on real processes.

**How it showed.** With two queued requests whose handler overflows the stack, a tractor died 295 times in 150 s, against 8 for one. With one deadly outcome handler of a checked action it died 173 times, and the status was well.
A caller on board that repeated a deadly request killed it each time.

**Cause.** Each start makes what the last run parked due at once. So each item's death put the other back, with a new sequence and a count of zero. And only the inbox's items went on trial.

**Fix.** The notes in the spool are gone. The one function that calls a handler first writes a digest of its input to a file, and a start counts a death against what it finds there.
The digest is of the content, so it outlasts a new sequence or id. After four deaths the input fails as `handler_hung` without running, until the process has been up for a minute, then ten, then an hour.
A new build tries it once, and a run that survives clears the count. On real processes two items now cost 8 deaths, and the outcome handler 4.

**Not built.** Retrying parked items only at a new build, as was first planned. That is a rule of the shard, and does nothing for outcomes or callers.

**What failed.** A sound input was blamed for a power cut that came after it had been cleared, since only its naming was flushed. Its clearing is now flushed too.

**Cost.** Two small writes for each handler, unflushed. After a start, one flush for each of the first 256 items and outcomes, in case a handler takes the machine down. An operator's retry is refused during the wait.

**Left.** Each deadly input with other content costs its own deaths. A handler that ends the process only after it was given up as hung is not blamed.

**Tests.** `edge.TestATractorSetsAsideTwoRequestsThatKeepKillingIt`, `edge.TestATractorGoesOnWithoutAnOutcomeHandlerThatKeepsKillingIt`, `edge.TestATractorRefusesACallerThatKeepsKillingItAndTriesAgainAtGrowingGaps`, `edge.TestAnInputThatSurvivesIsClearedOfTheDeathsBeforeIt`.

A death after a hang is [now counted too](code-that-killed-after-it-hung.md).
