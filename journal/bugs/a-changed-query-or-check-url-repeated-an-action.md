# A changed query or `check_url` repeated an action

**Found by** a model's test runs and readings, after [the first fix](a-changed-url-repeated-an-action.md).

**How it showed.** A target was pointed at another system by its query alone, or only its `check_url` was. That system called a key in doubt closed, and the box was lifted again.

**Cause.** A release recorded only the host and path of `url`. A reading, and test runs on real processes, found three more holes. In a rolling change, a server that still had the old address checked calls made to the new one, which nobody had left.
An address did not count as left while another target kept it. And a restored site knew of none that was left, so took any two for one system.

**Fix.** A release records a hash of each of the two URLs, with its query, user and target's name. Two addresses are one system only if the site's own servers are known to have both, and none to have left either. A process remembers that of servers which fall silent.
`moved_from` may name the old `check_url`.

A query may hold a secret. It passes through 100,000 rounds of PBKDF2, and 32 bits of the result are kept, so a guess is costly and a long secret cannot be found.

**What failed.** On real processes a rolling change still repeated a call: its server was restarted before it had stored its first address. Each process now also compares what another announces with what it did before.

**Not taken.** Leaving out parameters with names such as `token` would spare rotations, but a token may itself choose the account.

**Cost.** 4 more bytes in each release to a target, and one slow hash at each start for each URL with a query or user. After a token is rotated or a `check_url` corrected, an earlier doubt that never ran stays until `moved_from` or a person ends it.
Where each server has its own address, so does the doubt of one that the others have not heard since they started.

**Left.** A `check_url` that is added later is believed, since there is nothing to compare. A site that is restored in the middle of a rolling change takes the two addresses for one system, as it does for a new server that joins with another address; [a later fix](replacing-servers-repeated-an-action.md) narrows both. Tractors and an application's own performers are as before:
`node.TestAPerformerThatCallsAnotherSystemAfterADeployRepeatsNoCall`. Taking every new build for another system would leave each deploy's doubts to a person, with no setting to say otherwise.

**Tests.** `node.TestASystemThatDiffersByItsQueryOrUserRepeatsNoCall`, `node.TestACheckURLOfAnotherSystemRepeatsNoCall`, `node.TestAServerThatHasYetToChangeItsURLRepeatsNoCallOfOneThatHas`,
`membership.TestAChangeOfTargetIsKnownThoughItsServerForgotItAndFellSilent`, `node.TestAChangeOfURLThatNoServerRecallsRepeatsNoCall`, `builtin.TestATargetDoesNotKeepAnAddressThatAnotherHasLeft`, `node.TestADoubtIsEndedAtTheSameSystemUnderOtherURLs`, `membership.TestAGuestWhoseTargetDiffersByItsQueryTakesLogsButEndsNoDoubtOfTheSite`.
