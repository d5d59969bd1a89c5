# On a TypeScript tractor, a timer that found no child was not fired again

**Found** by a model's test run on real processes. In a lane, the handlers' child was killed and the next took over 10 s to start. A watchdog timer came due meanwhile, and its halt started only when the link was back.

**Cause.** A call waited 10 s for a child, and then counted as failed. Only the site tries a failed timer, outcome or overdue handler again.

**Fix.** A decision that no caller waits for now waits until there is a child, or its host ends after five failed starts. The watch for hung handlers does not count that time.

**Cost.** Such a subject takes no other step meanwhile.

**Tests.** `child.TestAnInputThatNobodyWillSendAgainWaitsForTheNextChild`, `host.TestAWaitForCodeThatIsAwayDoesNotCountAsAHang`.
