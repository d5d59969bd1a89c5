# A server advertised its own outdated contact

**Found by** a model's test run on real processes. All servers shared one file, and a later one came back with a new `peer_listen`. It was heard, but got no copy, and a removal never ended.

**Cause.** The default of `peer_advertise` was looked up among `contacts` as well as `servers`. So [the earlier fix](outdated-contact.md) preferred an advertised address that was itself the old contact.

**Fix.** Only `servers` gives that default, as the manual says.

**Cost.** A later server that is behind a proxy, and relied on its own contact entry needs `peer_advertise`.

**Test.** `node.TestALaterServerDoesNotAdvertiseItsOwnOutdatedContact`.
