# Clients kept a connection to a server whose credential had expired

**Found by** a model's reading of the code, and then shown by the tests below.

**How it showed.** Both clients went on sending requests down an open connection after the server's credential had expired. The promise is that it is refused there too.

**Cause.** They checked the credential at the handshake, and again only when a list of revocations came.

**Fix.** Each connection ends when the credential that it began with expires: at once in Go, and within a second in TypeScript.

**Cost.** A server that renewed its credential long ago has its older connections made again at that moment, and their requests are resent.

**Tests.** `client.TestALinkEndsWhenItsServersCredentialExpires` and `conformance.TestACallerLeavesAServerWhoseCredentialHasExpired`, which runs the TypeScript client on real sockets. Both failed without the fix.
