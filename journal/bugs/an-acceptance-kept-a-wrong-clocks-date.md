# An acceptance kept the date of clocks that were ahead

**Found by** a run of CI. Seeded day 238, which runs at format 6, then failed 5 of 81 runs.

**How it showed.** A tractor's accepted haul was never reported, and stayed open. Its report was due in 48 hours, though its span was 2 s. A server's subject could show the same.

**Cause.** Most of the site's clocks had been 48 hours ahead, and the holder dated the acceptance by them. The only alarm for its silence went by that date.

**Fix.** From format 6 the shard also times each silence by its own clock, which is never faster than real time. Any word of the work begins that wait anew. It lasts for the span, 2% and 2 s, so a date that is right comes first. Whichever wait runs out gives the usual notice, which every holder knows.
A tractor times the silence of an `OnBoard` action itself, so it goes by its uptime once it finds the date further off than that.
Neither asks which clock was wrong, so clocks that are behind cause no early doubt.

**Cost.** Two more rows for each accepted commitment, rewritten at each word. `report_by` keeps its wrong date. Work that was accepted before an upgrade's finish has only that date until its next word.

**What failed.** "Try doubting a tractor's accepted work that wrong clocks dated far ahead" had a linked tractor time any such work by its uptime. The shard refused those doubts: unless the action is `OnBoard`, it takes one only with its own notice, which did not come before `report_by`. So the test still failed, and so did 13 of 96 runs of the day. It did nothing for servers either.

**Not built.** The holder could record a fresh acceptance with today's date. But a server drops an idle subject from memory, and would not look. And a date from clocks that are behind would run out as soon as they were put right.

**The same mistake elsewhere,** by reading. Leases, handlers' retries and queued requests go by the shard's clock, and calls and checks by uptimes. A trial's rest ends if its date is far off either way.
A target's wait is ignored if it is over 20 minutes off, but such a date [kept a later wait from being saved](a-date-far-ahead-hid-later-news.md). Timers, deadlines and terms are the application's own times.

**Tests.** `edge.TestWorkThatWasAcceptedWhileTheSitesClocksWereAheadIsStillDoubted`, `edge.TestATractorInALaneDoubtsWorkThatIsDatedInTheFuture`, `shard.TestSilenceRunsOutByTheShardsClockWhateverTheWallClocksSay`. Each fails without the fix.
