# `--idle` retired a docked tractor's subject after a power cut

**Found by** a model's test run on real processes, which checked [the first fix](retiring-a-kind-ended-subjects-in-use.md).

**How it showed.** A tractor docked and was switched off, and all servers restarted. `host list` showed it, but `retire --kind --idle` ended its subject for good.

**Cause.** The servers learn a tractor's subject from its link. After a restart they have only its name, from its lease. The first fix wrongly supposed that the list would lack it too.

**Fix.** A subject is not idle if a tractor began any epoch in its journal.

**What failed.** Reading journals only while the list has such a name. Another run on real processes showed that the name goes too, once the lease has run out.

**Not taken.** A mark in the subject's row would need format 6, and miss every tractor that docked before the finish.

**Cost.** Each idle subject's whole journal is read before it retires, which may need the archive. That was not timed. A scrapped tractor's subject must be retired by name.

**Test.** `edge.TestADockedTractorsSubjectIsNotIdleAfterAPowerCut` failed without the fix.
