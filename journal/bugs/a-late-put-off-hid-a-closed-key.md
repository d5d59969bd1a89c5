# A late 429 hid that a check had closed the key

- **Found by** a model's test run on real processes.
- **How it showed.** A fenced server's call got 429 just before its successor's check answered `closed`. The closed key was sent again, and then freed.
- **Cause.** Only [a late refusal](a-late-refusal-hides-a-closed-key.md) waited for the check. A late hand-back ended the doubt, so the finding was dropped.
- **Fix.** Both wait. A hand-back waits for the whole check, since its next release would anyway.
- **Cost.** Not measured.
- **Test.** `host.TestALatePutOffDoesNotHideAClosedKey`.
