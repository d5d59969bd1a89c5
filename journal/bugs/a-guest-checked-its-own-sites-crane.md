# A guest asked its own site's crane about another's doubt

**Found** by a model's test run on real processes. Two sites each had their own `crane`. A subject in doubt was moved across, the wrong crane said `closed`, and the box was lifted again.

**Cause.** A guest brings its home's targets, and nothing compared them.

**Fix.** Hosts announce a hash of each target's address. A guest takes no `log` subject if one differs from all the site's own.
Saving the address with the release was weighed, but a target that only moved could then never be checked.

**Left.** An application's own performers cannot be compared, nor the targets of a version 5 host. A change of URL during a doubt was [fixed later](a-changed-url-repeated-an-action.md).

**Cost.** Two sites that reach one system by different addresses cannot host each other's logs.

**Test.** `membership.TestAGuestWhoseTargetIsAnotherSystemTakesNoLog`.
