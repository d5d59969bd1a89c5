# Whose a chosen key is

**The problem.** Each site keeps its own chosen keys. Two sites that billed one invoice each charged it, with no fault, and a lookup from another site found a used key closed, since it asked about its own site's key.

**Options.**

| Option | Outcome |
| --- | --- |
| One registry for the cluster | Rejected. Every keyed action would wait for another site, and six terminals' move numbers would collide. |
| Default to each site's own | That was the bug. |
| A declaration, with no default once servers list other sites | Chosen: `each`, or one home. A decision that chooses a key elsewhere is refused, and sends a message home instead. |

**Where it is enforced.** The plan was to deny the claims of a misconfigured tractor at the shard's leader. A claim names no action, so the leader would have had to read the commitment's row for each, and that writes back the rows which the usual path keeps in memory.
Instead the host holds the release, by rules that servers announce to workers and add to a tractor's standing. No release is made without a link, so they are known. The price is that such a commitment waits until someone cancels it, and that a tractor of version 6 heeds nothing.

**Comparing sites.** A server joins another site only when it first needs to. Comparing all declarations would have linked every server to every site. Only a named home can make another site wrong, so only a site that has one joins the others, and says so as their guest.
A site holds an action's keys while anyone names another site as their home, and remembers that through a cut.

Each server [saves what it has heard](bugs/a-restart-forgot-another-sites-key-home.md).

A home also [waits until every other site has once accepted it](bugs/sites-that-never-met-both-ran-a-key.md).

I first also counted a site as one of several once a guest had joined it. That made refusals depend on whether anyone had yet sent it a message, so it goes by the settings alone.

**Cost.** Two comparisons and a cached pointer for each keyed commitment, and nothing for others. No format changes, so it holds before an upgrade is finished.

**Tests.** `node.TestTwoSitesDoNotEachRunAChosenKey`, `node.TestSitesThatDisagreeOnAKeyHomeRunNoKeyOutsideIt`, `node.TestALookupFromAnotherSiteIsRefused` (all on workers), `edge.TestATractorHeedsItsSitesKeyHome`.
