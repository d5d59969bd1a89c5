# Changing a target's `url` during a doubt repeated the action

- **Found by** a reading of the code, as kin of [a guest's check](a-guest-checked-its-own-sites-crane.md), and then shown in memory.
- **Cause.** A check or a deduplicated repeat went to the present address. Another system has never seen the key, so it calls that closed, or carries the repeat out.
- **Fix.** From format 6 a release records a hash of its target's host, port and path. A host with another address sends no repeat, and believes `done` and `working` but not `closed`. The commitment stays in doubt, and after a few checks its `last_failure` says why. Harmless actions are exempt.
- **Cost.** 6 bytes in each release to a target. A system that only moved needs `moved_from` for its earlier doubts.
- **What failed.** At first any other address counted. A model's check under load gave each host its own proxy to one system, and a doubt then stayed for good after a failover. Now a server stores its addresses and announces those that it has left, and only those count. So a change is missed if every server is replaced with it. `node.TestServersThatReachOneSystemByTheirOwnURLsEndEachOthersDoubts` failed before.
- **Left.** A tractor's address is not compared with a server's, since they may reach one system by two. Queries and `check_url` were [covered later](a-changed-query-or-check-url-repeated-an-action.md). An application's own performers have no address that Tessel knows.
- **Tests.** `node.TestAnotherSystemDoesNotRepeatACallThatIsInDoubt`.
