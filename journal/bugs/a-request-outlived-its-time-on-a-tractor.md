# A request outlived its time on a tractor

**Seen.** A request with `queue_seconds: 2` waited on board behind a hung handler. After a dock or a takeover, a server ran it 30 s after it was sent.

**Cause.** A host refuses all that waits as `moving`, whatever its age, and whoever gets a request next dates it anew. A server's dispatcher checked the age
in between, by a rule of its own. A tractor had no date for a request at all, but for one check after it had asked the site about an id.

**Fix.** The rule is `refusal.Outlived`, for both. A tractor dates each request as it comes, and asks before it gives one to its host or to a link.
The check after an inquiry went, since that path goes through the same place. This was the third gap of its kind, after two on servers.

**Test.** `edge.TestARequestThatOutlivedItsTimeOnBoardIsNotPassedOn` failed in all eight cases that must be refused.
