# Whom a failover wakes

**Problem.** A new leader woke every subject with an open commitment, in order of name. With a dead crane that is tens of thousands of loads and epochs, each of which only joins a queue.
A subject whose crane works waited among them. The leader also read a row of each before its fence had landed, to find those with mail.

| Option | Verdict |
| --- | --- |
| Begin the wakes a second or two later | Tried: the worst wait fell from 5.0 to 1.8 s, but four actions had not started at the end of the run. |
| Load each, but begin no epoch until it may act | Not built. It saves the step, and keeps the load and the order. |
| **A line for each destination, in the leader** | Chosen |

One search runs 20 ms after the fence, and asks the shard's memory what each subject needs. The lines are served in turn. One whose breaker is open on this server, with 16 subjects queued for its probes, is passed over.
A deadline, a timer or a request wakes a subject as before. Twenty a second are woken regardless, since a destination may refuse only the payloads that it has been shown.

Subjects that owe several destinations, are pinned, or have terms or doubts are always woken. So are those of kinds that only workers run, whose breakers the leader does not ask.

**Gain.** In `node.TestAFailoverWakesOnlyTheSubjectsThatCanAct`, under 200 of 600 such subjects have a host after three seconds, against all 600.

**A wrong guess.** I expected the wakes to be what slows callers. With 100,000 open commitments on a busy machine, the median freeze took 200 ms before this change, 261 ms with no wakes at all,
and 168 ms with no commitments, in one run each. The fence landed up to 58 ms after the tenure began, against 24 ms with none, which is why the search now waits for it.

**Cost.** When the destination returns, its subjects are woken at a [backlog's pace](callers-first.md).
