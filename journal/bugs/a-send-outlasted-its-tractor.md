# A send outlasted its tractor

- **Found by** a model's test run on real processes, beside [the same fault in `Await`](await-outlasted-its-tractor.md).
- **How it showed.** A program on board called `Close` while a handler hung. A `Send` behind that handler had no answer 38 s later.
- **Cause.** `Close` ends the watch that gives up hung handlers, and `Send` waited only for its answer or its caller's context.
- **Fix.** `Send` and `Track` say `unknown` once every part has closed. Waiting for the last part keeps the plain refusals of an orderly stop.
- **What failed.** The first fix only narrowed `Track`'s comment, and the script that had shown the bug still failed.
- **Cost.** Each request is kept in a set until its first answer. That was not measured.
- **Test.** `edge.TestASendBehindAHungHandlerEndsWithItsTractor`.
