# The SDK's post stopped sending at an early answer

**Found by** a model's test run on real processes.

**How it showed.** A target answered once it had the headers, and got a third of a 900 KB body. The commitment was fulfilled.
A reading also found that a reply was read without bound, and that a 202 passed for done.

**Cause.** `post` destroyed its request once it had the reply. The built-in caller had been mended, and no test held the two to the same rules.

**Fix.** A 2xx counts once the target's machine has the whole body. Node.js has no call for that, so on Linux the socket's queue is read from /proc/net/tcp.
HTTP gets a stream in place of the socket, since it closes what it is given at the end of a reply. Every wait races the timeout, and a body is kept up to 8 MiB.
A 202 throws unless the action is long, or the post says that it means done.

**What failed, or was not taken.** Waiting for the writes alone proves little, since a socket takes a megabyte at once. Nor does the target's close: it may come before the reset.

**Cost.** One read of that table for each accepted body over 4 KiB: 27 ms with 6,500 sockets on the machine. A target that resets its connection right after accepting such a body leaves a doubt.

**Tests.** `conformance.TestACallEndsAlikeWhateverItsTargetDoes` runs one table against the built-in caller and the SDK. Five of its cases failed before, not counting the switch of protocols, which was not run.
In sdk/typescript/test: "an endless reply keeps its status, and has no body", and "a 202 fulfils nothing unless the app says so".
