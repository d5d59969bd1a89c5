# A restart waited for removed witnesses

**Found by** a model's test of real processes. Two dead servers of five were removed, and the power failed within 200 ms. The three that were left all came back, and waited for the removed ones.

**Cause.** The map marks a server as removed before the groups' leaders drop it as a witness. A group with a witness then [wanted four answers](abandoned-servers-went-on-by-themselves.md) from a site of three. No release did that.

**Fix.** It is enough that every server which is not removed has answered. A removed one holds no replica, so no group was forced to go on there.
A witness that the map does not list yet is still awaited, which is why the engine asks whether a server was removed, and does not just count the site.

**Cost.** None.

**Tests.** `node.TestAPowerCutJustAfterTwoDeadServersAreRemovedDoesNotWaitForThem`, and `spec/abandon.pml`. My first form of the test killed both servers at once, and the removal itself was never answered.
