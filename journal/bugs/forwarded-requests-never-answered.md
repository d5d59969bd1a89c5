# Requests for another site got no answer, and kept their room

- **Found by** a model's test run on real processes.
- **How it showed.** A server's first request for a site with another number of shards hung for 30 s. Those that waited when a site came back were never answered, and the server later refused its own site's requests as `overloaded`.
- **Cause.** The way into the site was closed and replaced, and a closed dispatcher answered nothing.
- **Fix.** `Close` answers each open request, as `unknown` if it was sent, and later ones are refused. Reading showed that followers and feeds kept the closed way for ever too; they now find the site for each page.
- **Cost.** None.
- **Test.** `dispatch.TestAClosedDispatcherHasAnsweredEveryRequest`, `node.TestAServersFirstRequestForAnotherSiteIsSaved`, `node.TestAFollowerThroughAnotherSiteGoesOnAfterARestore`.
