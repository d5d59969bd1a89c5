# A read that got no answer was called a decision

**Found** by following the runbook's restore on real processes. While the site had yet to start, `tessel loss show` exited 5 with "the decision may have been saved". So did `tessel loss close`, which had only got as far as that read.

**Cause.** The Go client took every operator's call but `GetSite` for a decision. `GetLoss` and `GetExpiry` came later.

**Fix.** Those two end as `unavailable`, with exit code 4.

**Not chosen.** Treating them as plain reads throughout would leave each first attempt after 1 s in place of 3, and `GetLoss` may have to ask the archive.

**Cost.** Two comparisons for each single call.

**Test.** `client.TestAnOperatorsReadThatGetsNoAnswerIsNoDecision`.
