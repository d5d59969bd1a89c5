# A sound subject stayed set aside

**Found** by a reading of the code, and shown by a model's test run on real processes. A worker was killed from outside five times while a timer's handler of 3 s ran. The timer then never fired.

**Cause.** Any death during a trial counts, and only an operator or a new build tried the subject again. The blame cannot always be right: a kill from outside looks like the kernel's for want of memory.

**Fix.** A subject that is set aside gets another trial after a minute. Each further death makes the rest ten times longer, up to 70 days. The trial's row keeps the time, from format 4 on.
This reverses a decision in [deadly-handlers.md](../deadly-handlers.md).

Trying it in a child process, which would have nothing to lose, was rejected by reading. The child would run the application's `main` a second time, with whatever that does
before it starts its host. And three of the five sorts of input, a request, a check's result and a call's, are stored nowhere, so a child could not be given them.

**Cost.** A subject that is deadly, and that nobody mends, kills a process again after 1 minute, 10 minutes, 100 minutes, 17 hours and 7 days: four more in its first day.

**What stays.** Four such kills still cost a minute. A worker has no disk, so they leave just what a deadly handler does: `host.TestKillsFromOutsideSetNoSoundSubjectAside` and
`host.TestASubjectThatKeepsKillingItsHostIsSetAside` begin with the same four deaths. Only a shorter first rest could pass the former. One of 6 s was tried, and did. But it tells nothing apart: five tests of deadly handlers and performers then failed, so it was not kept.
Discounting a death that other hosts shared was rejected by reading, since two deadly subjects, or one with standbys, would excuse each other's.

So the minute is now a stated limit, and the former test has given way to one that demands that nothing is lost or repeated.

**Tests.** `host.TestASubjectThatIsSetAsideIsTriedAgainAtGrowingGaps`, `host.TestKillsFromOutsideCostASoundSubjectAMinuteAndLoseNothing`.
