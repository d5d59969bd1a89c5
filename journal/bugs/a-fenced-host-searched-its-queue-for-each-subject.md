# A fenced host searched its queue once for each subject in it

- **How it showed.** With 100,000 commitments owed to a dead target, each freeze cost more than the last. In profiles of the quarter second after a suspicion, the choice of a breaker's probe took 5% of all servers' CPU.
- **Cause.** Choosing a probe searches the destination's whole queue, under the pool's lock. A host that thaws has lost its subjects, so each one declines, and the probe is offered to the next.
  For 33,000 subjects that is 500 million comparisons.
- **Fix.** After 16 offers that nobody took, only the 32nd, the 64th and so on search. The others go in turn. A heap would have needed the lock for each change of a subject's rank.
- **Test.** `executor.TestAQueueOfSubjectsThatHaveLeftIsSeldomSearchedForAProbe`.
