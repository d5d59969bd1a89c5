# A second retirement skipped the check for mail

**Found by** a reading of the code, and shown by the test below.

**How it showed.** An expiry's handler retired a subject, and was put off for waiting mail. That mail settled the commitment, and the subject went on. A later expiry then retired it ahead of 200 earlier messages.

**Cause.** All of a subject's chores have one cause, so the later one passed for the one that had already waited.

**Fix.** The host notes which commitment the chore was for.

**Cost.** None.

**Test.** `host.TestARetirementFollowsMailThoughAnEarlierOneCameToNothing`.
