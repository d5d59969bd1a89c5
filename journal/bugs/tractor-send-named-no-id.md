# `Tractor.Send` said `UNKNOWN` with no id

- **Found by** a model's test run on real processes.
- **How it showed.** A call on board ran out of time, and `client.Again` then ran the request and its action a second time.
- **Cause.** Only a forwarded request was given an id, and a deadline lost that too.
- **Fix.** `Send` gives the id first, and names it in any receipt that is not final. The tractor need not ask the site about an id that it has just made.
- **Cost.** Such requests now take room in the tractor's memory of ids, as those through its API do.
- **Test.** `edge.TestARequestThatATractorSendsWithoutAnIDCanBeRetried`.
