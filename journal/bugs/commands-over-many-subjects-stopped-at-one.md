# Commands over many subjects stopped at one

**Found** by a model's test runs on real processes. `parked retry --all` stopped at the first retired subject that had a late message. `subject retire --kind` stopped at a subject with an inbox and no entry, and said that it did not exist.

**Cause.** One loop ended at any error, and the other at any but `wrong_state`.

**Fix.** Both go on past a refusal that concerns only one subject, print it, and fail for it only if the operator named that subject. A subject that has yet to take its first step is said not to be idle. It costs nothing.

**Tests.** `test.TestRetryingParkedWorkGoesOnPastARetiredSubject`, `test.TestRetiringGoesOnPastASubjectThatHasOnlyAnInbox`.
