# A halt waited for a stop, a breaker or other calls

- **Found by** a model's test run on real processes, and then by a table of all that might hold a halt back.
- **How it showed.** `SIGTERM` came during a drive. The drive missed its deadline, its handler owed a halt, and the tractor waited 58 s for the drive without starting that.
  The table added an open breaker, and earlier halts that hung. A halt that a crash had cut short also waited 250 ms, which its test had been changed to allow.
- **Cause.** A stop barred every release at once, and no longer rotated the sorts of input. The executor did not know a halt from other work.
- **Fix.** A stop ends in two stages. Halts go on until the calls that were under way have their outcomes, and then have a second for a first try.
  A halt that has not failed on this tractor passes the queue, the breaker and the learnt limit. One that an earlier epoch released is repeated at once.
- **Cost.** A stop can take a second more. Each action that starts offline makes one call to a dead target, and only `MaxCalls` spreads out a burst of them.
- **What failed.** Halts first got four calls beyond the learnt limit. Earlier halts used those up.
- **What remains.** A timer still waits while the spool is full, and so does a halt that its handler would owe. A deadline does not.
- **Tests.** `edge.TestAHaltStartsOnTimeWhateverElseHolds`, `edge.TestAStopKeepsTryingAHaltForAsLongAsItWaitsForTheDrive`, and `edge.TestAHaltNeedsNoLeaseAndIsRepeatedAfterAReboot` with its first limit of 50 ms.
  `edge.TestAnEndlessChainOfHaltsHoldsUpNoStop` guards the fix, and passes without it.
