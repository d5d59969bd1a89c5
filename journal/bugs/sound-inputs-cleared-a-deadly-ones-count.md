# Sound inputs cleared a deadly one's count

**Found by** a model's test runs on real processes.

**How it showed.** A request that overflows the stack killed 11 to 28 workers, and not five, if others used its subject too. A deadly outcome handler killed one every 33 s without end, if its subject had other calls.

**Cause.** A trial named only a sort of input. A sound one of that sort ended it, and took its count away. So did a trial that was saved and not used. A subject that fell idle also forgot that it was suspected.

**Fix.** Retries run on trial for 30 s after a subject is taken up. Once a trial of requests, outcomes or checks has not ended, each such input gets one that names it, with a count that goes on from there.
An unused trial is withdrawn. The holder drops a count once its commitment is settled, or its request has not come for those 30 s.

**Cost.** One more write ahead of each turn with a retry in that time. After a death on trial, one ahead of each retry, each inherited outcome, and every request of the first 5 s.
With a power cut and then a kill under 10,000 requests a second, the longest waits were 10, 18 and 60 s, against 11, 11 and 45 s before. The machine was overloaded, so that shows only that it may be slower.
A subject that is evicted meanwhile forgets its suspicion, so a death may then go uncounted.

**Not taken.** A trial for each retry from the start would make every failover of a busy subject take a write for each request in flight.

**Test.** `host.TestADeadlyRequestIsSetAsideWhateverElseItsSubjectDoes`, `host.TestADeadlyOutcomeHandlerIsSetAsideThoughOthersEndFirst`, `host.TestTheTrialsOfARequestThatIsNotSentAgainAreForgotten`.
