# After a restore, a retry ran again as a server's first call on that site

- **Found by** a model's test run on real processes.
- **How it showed.** A dated retry went through another site's server that had not called on the restored site yet. It ran, with its action.
- **Cause.** The server's era for that site was still 0, which let every caller's id through. The request then waited for the link.
- **Fix.** A process with no map of a site takes no request for it. A single call waits up to 2 s for the map; a stream is answered `unavailable` at once, so that it does not hold up other sites' requests.
- **Cost.** A stream's first request for another site is refused once or twice. The Go client retries after 5 ms.
- **Test.** `backup.TestADatedRetryDoesNotRunAgainAsAServersFirstCallOnARestoredSite`.
