# The TypeScript client learnt of no revocations

**Found** by a model's reading, once every other process learnt them. A running client went on sending requests to a stolen server, though it also talked to sound ones that had the list.
Nor did the status say that a server of version 5 takes no list from its peers.

**Cause.** The list travelled only on the gRPC stream and between peers.

**Fix.** Each HTTP answer names the list's edition, and the client fetches a new one. It checks the authority's signature, adds the serials to those that it knows, and closes its connections to them.
The status names the linked hosts that are too old to learn.

Handing the fetched list to Node as `crl` would have been shorter. But OpenSSL checks a list only as it uses it, so one forged list would have made the client refuse every server.

**What failed.** The first draft let the stolen server resume a TLS session, for which Node checks no certificate. The test showed it.

**Cost.** One header once anything is revoked, and one request to each server for each edition. A client that starts anew knows only what it is given.

**Tests.** `conformance.TestACallerLeavesAServerOnceASoundOneSaysThatItIsRevoked`, `node.TestTheStatusNamesServersThatTakeNoRevocations`.
