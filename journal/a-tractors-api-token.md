# Who may call a tractor

**Problem.** A tractor's API checked nobody. Any process on the vehicle could send, cancel and report in the tractor's name, under its credential.
With `insecure_network`, which a cab screen on its own computer needed, so could anyone on the yard's Wi-Fi. A review of the defaults that only a note guarded found it.

A tractor can be offline for days, with a clock that is wrong by years. Whatever guards the API must not lock the driver out then.

| Option | Why not, or what it costs |
| --- | --- |
| The cluster's credentials and roles, as on a server | They expire, and are judged by the wall clock. A tractor's certificate is not issued for serving, so each of 3,000 would need a new one. A cluster without TLS would stay open. |
| A Unix socket, with the file's mode as the guard | Browsers cannot use one, and neither can a second computer. |
| A TLS key derived from the token, so that callers need one file | Whoever has the token could pose as the tractor, and it would be our own cryptography. |
| A token that names the certificate's hash | One file too, but nobody could write a token before the first start, which is how callers change ahead of the upgrade. |
| **A bearer token, and a certificate that the tractor signs itself** | One more flag on loopback, and two beyond it. Chosen. |

- The certificate is good from 1970 to 9999, so no clock matters.
- One port takes both. The tractor goes by the caller's address, so listening on `0.0.0.0` costs local callers nothing.
- Refusing a token that came in plain text is too late, since it has been sent. So the clients hold it back from any address beyond loopback unless they have the certificate.
  A client can therefore still list its tractor on loopback beside plain servers.
- The Go client reads the file for each connection, and calls without a token if it cannot. The first design failed at once on a missing file.
  That would have broken a caller that starts before its tractor, and any caller of version 6's tractors, which have no such file. The refusal now says why no token was sent.
- The data folder may have been made with the mode 0755, and the file layer creates files as 0666. A secret is drafted in a folder of its own, so nobody can open it before its mode is set.
- The console's files hold no data, and are served to anyone. A cookie would have gone to every other port of the same host, so the page keeps the token in its own storage.

**Cost.** One comparison for each call, and none for each request of a stream. It was not timed.

| Beside | What happens | Test |
| --- | --- | --- |
| An offline tractor, a reboot, a damaged file | It starts, and replaces the file. | `edge.TestADamagedTokenOrKeyIsReplacedOfflineAndThenLasts` |
| Another machine | TLS and the token | `edge.TestACallFromAnotherMachineNeedsTheTokenAndTLS`, and every test of package `edge` that calls on board |
| Each route, the command and the console | | `test.TestATractorTakesNoCallWithoutItsToken`, `test.TestATractorsConsoleAsksForItsToken` |
| An unfinished upgrade | The token needs no finish, and version 6 passes over its files. | The rolling upgrades in `test/release` |
| TypeScript | | "a tractor's token goes to loopback, and beyond it only to the tractor of a certificate" |

No shard knows of the token, so failovers, restores and history do not bear on it.
