# A deadly outcome handler was never set aside

**Found** by a model's test run on real processes. The outcome handler of a deduplicated action overflowed the stack, and killed a server every 11 s without end.

**Cause.** Trials covered the inbox, requests and checks, but not the end of a call. Each successor sent a repeatable action again, and met the same handler with no trial.
The handler of a waiting commitment that the host cancels had none either.

**Fix.** Both are a fifth sort of input. Only a commitment that was opened before this host took the subject up is suspected, since no other can have killed an earlier one.
Other work goes past an outcome that waits for its trial. Holding it up would deadlock with a trial of the inbox, which lasts until its items are taken.

**Cost.** After a failover, and on a host under 30 s old, the outcomes of inherited commitments wait one more round.

**Tests.** `host.TestAnOutcomeHandlerThatKeepsKillingItsHostIsSetAside`, `host.TestTheHandlerOfACancelThatKeepsKillingItsHostIsSetAside`.
