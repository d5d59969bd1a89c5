# A peer's name was looked up without pause

**How it showed.** With an address that does not resolve, each process asked its resolver 600 times a minute for each such peer. The log said only that the peer had not been heard.

**Cause.** A dial that finds nobody costs the peer nothing, so those are not paced. A lookup costs a resolver that others share.

**Fix.** After a failed lookup the pause doubles, from 100 ms to 2 s, and the resolver's error is logged. The pause belongs to the address that is dialled, so it holds for a relay's too. Any other result, or a new address, ends it.

**Cost.** A name that has begun to resolve is noticed up to 2 s late. A server that comes back dials the others itself, and relays still work.

**Tests.** `transport.TestANameThatDoesNotResolveIsLookedUpWithPausesAndNamed` and `transport.TestARelayWhoseNameDoesNotResolveIsLookedUpWithPausesToo`, with a resolver of their own.
