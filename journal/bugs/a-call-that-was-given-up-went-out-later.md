# A call that had been given up could still go out

**Found** by a model's reading, as it [looked for a hole](../limits-looked-at-again.md) in the claim that only a frozen host sends a call after its lease.

**How it showed.** In tests on loopback, a call that was given up ended its connection in the orderly way. The system then goes on sending what it holds, also after its process has died.
So a call that a cut had held could reach the crane after its lease, and after an operator had found nothing there and cancelled it. That was not run with a real cut.

**Cause.** Closing a socket takes nothing back, unless it is reset.

**Fix.** The built-in kind has its socket reset on any close between a call's first byte and its answer, which covers the death of the process. The TypeScript `post` resets a connection that it leaves unanswered. So does the TypeScript client, whose request could otherwise run after its time to live, or after a lookup's `not_found`.
Node.js cannot reset a TLS socket, so that is now put on a plain one.

**Cost.** Two system calls for each call. A target sees a reset where it saw the end of the stream.

**What is left.** Node.js cannot ask for a reset at its own death. A Go performer's connections are its own. What a network or proxy holds cannot be taken back.

**Tests.** `builtin.TestWhatACutHeldOfACallIsNotSentOnceItIsGivenUp`, and the SDK's *what a cut held of a post is not sent once it is given up*, with its like for the client. Each failed without the fix.

**A crash that the fix brought.** A model's test run found that Node.js 20 died of a segmentation fault when an https `post` was reset from within its handshake's callback, as when a sibling post had failed.
Only a post that has sent is now reset, and from a later turn of the event loop. The SDK's test "a post that is given up as its handshake ends" covers it.
