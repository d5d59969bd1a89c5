# The console did not find a key as the target has it

**Found by** a model, in Chromium on real servers.

**How it showed.** A search for `yard/k/job%3A88` said that no commitment matched, and Resolve showed only `yard/k/job:88`.

**Cause.** HTTP targets get keys percent-encoded, and the console knew only the stored form.

**Fix.** The search gives the matches of both readings, since either may be a key. Resolve shows both forms where they differ.

**Cost.** A second call for such a search.

**Test.** `TestConsoleKeepsListsFreshOrMarksThem`.
