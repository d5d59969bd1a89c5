# Sending a call once

**Problem.** Trials on real processes showed five faults, all in what counts as sent.

| Fault | How it showed |
| --- | --- |
| Go's client resends after an HTTP/2 `PROTOCOL_ERROR` | Two lifts under one key, fulfilled, 4 runs of 4 |
| A side request's answer cleared the guard against resends | The same, over HTTP/1.1 |
| A cancel during a handshake did not stop the call | Its first byte left 5 s after the cancel was acknowledged |
| Connecting was taken from the time to answer | A handshake of 6 s and an answer of 5 s ended in doubt, with a timeout of 10 s |
| A 308 was a doubt | 24 of 60 commitments in doubt after 10 s of a proxy's redirects |

## One sender

The kind `log` had a client that knows whether a byte has left. It is now package `sender`, and `tessel.Post` exports it. Its timeout starts at the first byte, and its last look at the lease also sees a cancel.
If that look has to ask the shard, it names the commitment, so a cancel that still waits in the inbox counts too.

`tessel.Transport` is for those who need `net/http`. The first plan was to have the guard check the lease for every client, and to call a refused connection "not sent". That is unsound:
`Do` may have driven a serial line before its HTTP request. So the performer must opt in, and even then an error speaks only for its own request, as in TypeScript.

## Guarding a bare client

`httptrace` shows each try, and not which request it belongs to. Nothing fires on a reset, and no hook has a status.

| Option | Verdict |
| --- | --- |
| Count requests and answers, as before | A side request's answer is credited to the action. Counting HTTP/2 too ends the one script, and not the reset. |
| Allow one request for each call | Breaks a performer that fetches a token first. |
| Know a repeat by its headers, and close its connection | HTTP/1's hooks show no path, so two parallel `GET`s look alike. On HTTP/2 every `GOAWAY` would close a shared connection under all its calls. |
| **One trace for each goroutine** | Chosen. Every try of a request is made on its caller's goroutine, and the context hands out the trace, so answers are credited exactly. HTTP/2 looks at its context before it writes, so a cancel stops the resend and spares the connection. |

None of the first three was built beyond what version 6 had. The price of the fourth is a goroutine's number from `runtime.Stack`, which Go discourages.

Headers remain for two cases. A redirect is known by the `Referer` that the client adds. It adds none from HTTPS to HTTP, and after a `100 Continue` a request looks answered, so there a repeated key, path or length bars the try.

**Cost.** `BenchmarkAnActionInTheProcess`: about 200 ns and one allocation for a call that makes no request, against 540 ns and seven, since the guard is now built on first use. `Do`'s context now ends when it returns, since a context that can be cancelled must be released.
HTTP/2's `REFUSED_STREAM` and `GOAWAY` are safe to resend after, but look like any reset, so they now give a doubt.

**Left.** A request with another context, and a library's retry after an answer, cannot be seen. A redirect from HTTPS to HTTP of a request with no key and no body is followed.

## Statuses and passwords

A 4xx still means that nothing was done, since doubting it would put a backlog in doubt behind any proxy. A target that breaks that rule lists the status in `doubt_on`.
A password in an `http://` URL is refused beyond loopback. Old cranes may have no TLS at all, so `insecure_password` remains.

**Tests.** `conformance.TestNoCallIsSentTwiceAndOneThatSentNothingIsNotInDoubt` runs 22 mishaps against seven ways to send. `tessel.TestASideRequestLeavesTheActionGuarded`, `host.TestACallThatIsCancelledWhileItConnectsIsNotSent`.
