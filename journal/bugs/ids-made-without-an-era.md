# Ids that a tractor or an unlinked client made held no era

- **Found by** a model's test run on real processes.
- **How it showed.** After a restore, a retry under an id that was made on board ran again. So did one of a Go client that reached the site only through another.
- **Cause.** Whoever did not know the era made a plain random id.
- **Fix.** A tractor uses the latest era that it has heard of. Whoever knows none uses the first, which can only have a request refused. That refusal tells the era. The Go client then sends a request that cannot have run under a new id, and a server or tractor answers `unavailable`.
- **Cost.** One more round trip for a client's first request to a restored site that it has no link to. If that first attempt goes unanswered, the caller gets `UNKNOWN`.
- **Test.** `edge.TestARetryThroughATractorDoesNotRunAgainAfterARestore`, `backup.TestNoRetryThroughTheGoClientRunsAgainAfterARestore`.

Putting the wall clock's time in such ids was considered. A tractor whose clock is an hour behind would then have all its requests refused for an hour after a restore.

An undated id of the caller's own has no fix. The restored site has no record of it, and its retry is the same bytes as a new request. A date from a clock that is ahead is as blind.
