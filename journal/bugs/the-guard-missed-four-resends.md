# The guard against resends missed four

A second reader of [the guard](../sending-once.md) read it beside `net/http`'s retry loops, and wrote a test for each path on which a try is not announced as the guard expects. Each repeated an action with no doubt.

| What happened | Cause | Fix |
| --- | --- | --- |
| A crane lifted and died. The client's resend was refused, and the performer marked that `NotSent`, as the manual allows. Version 6 gave a doubt. | A resend was noticed only once it had a connection. The old test closed the connection and left the listener. | A wish for a connection that may be a resend counts until a connection shows that it is none. |
| The same after a 303 to a name that did not resolve | The same | So does a wish that follows an answer, once a request has had a key. A token's request has none, so `NotSent` after one still holds. |
| HTTP/2 through a proxy resent after a reset | The first try named the service's address, and the second the proxy's. The first request on a connection that another call has made names none at all. | Tries over HTTP/2 are also compared by their connections' server names and remote addresses. |
| A library dropped `Do`'s context. `Transport` then let resends through, and called a later refused request `NotSent`. So did `Post`. | Requests are counted through the context. | Such an error leaves a doubt that names the cause, and `Transport` bars the second try itself. |

A deduplicated action may still be resent, but a failure after that is now a doubt too. It used to pass for proof that the action had never started.

**Not chosen.** Doubting every failure that follows an unanswered request is simpler, but a display that hangs would then turn each of a crane's refusals into a doubt. Doubting every refused connection that follows an answer would put the backlog of a performer that fetches tokens in doubt during an outage.

**Left.** A redirect that cannot connect is missed if the key travels in the body. No hook has a status, so it looks like a token's request and a refused call.

**Cost.** Nothing for `Post` with `Do`'s context but a look into the context. The tests are in `resend_unseen_test.go`.
