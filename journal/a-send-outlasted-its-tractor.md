# A send outlasted its tractor

- **Found by** a model's test run on real processes, beside [the same fault in `Await`](await-outlasted-its-tractor.md).
- **How it showed.** A program on board called `Close` while a handler hung. A `Send` behind that handler had no answer 38 s later.
- **Cause.** `Close` ends the watch that gives up hung handlers, and `Send` waited only for its answer or its caller's context.
- **Fix.** `Send` says `unknown` once every part has closed. Waiting for the last part keeps the plain refusals of an orderly stop.
- **Not changed.** `Track` blocks nobody, and its comment now says that a closed tractor need not call back.
- **Cost.** None.
- **Test.** `edge.TestASendBehindAHungHandlerEndsWithItsTractor`.
