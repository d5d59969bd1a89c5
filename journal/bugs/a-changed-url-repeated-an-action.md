# Changing a target's `url` during a doubt repeated the action

- **Found by** a reading of the code, as kin of [a guest's check](a-guest-checked-its-own-sites-crane.md), and then shown in memory.
- **Cause.** A check or a deduplicated repeat went to the present address. Another system has never seen the key, so it calls that closed, or carries the repeat out.
- **Fix.** From format 6 a release records a hash of its target's host, port and path. A host with another address sends no repeat, and believes `done` and `working` but not `closed`. The commitment stays in doubt, and after a few checks its `last_failure` says why. Harmless actions are exempt.
- **Cost.** 6 bytes in each release to a target. A system that only moved needs `moved_from` for its earlier doubts, and servers that reach one system by different URLs no longer close each other's doubts. That cost had ruled this fix out before.
- **Left.** A tractor's address is not compared with a server's, since they may reach one system by two. Nor is `check_url`, since adding or correcting that is how doubts are ended. An application's own performers have no address that Tessel knows.
- **Tests.** `node.TestAnotherSystemDoesNotRepeatACallThatIsInDoubt`.
