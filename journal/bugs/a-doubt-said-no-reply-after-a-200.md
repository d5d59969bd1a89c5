# A doubt said "no reply" after a 200

**Found by** a model's test run on real processes. A target sent `200 OK` and the start of a body, and did not end it within the timeout.
The doubt read `no reply: context deadline exceeded`, as for a target that never read the call, so an operator might have cancelled work that was done.

**Cause.** A timeout or a stop replaced the whole error, and with it the status.

**Fix.** The error has two parts, how far the call got and what ended it. Only the second is replaced.

**Not taken.** Fulfilling on the status alone. The outcome handler would get no answer, and a target may stream its 200 before it has finished.

**Test.** `builtin.TestADoubtNamesTheStatusThatWasRead`.
