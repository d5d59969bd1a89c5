# A tractor kept its caller's buffer

**Found by** a model's test run on real processes.

**How it showed.** A program on board encoded five requests into one buffer, each after `Send` had returned. The journal had five jobs, all fulfilled. The crane got the fifth five times.

**Cause.** `Send` and `Track` handed the request on uncopied, and the built-in kind decodes without copying. A commitment's payload then pointed into the caller's buffer until it was settled.

**Fix.** Both copy the request, as the Go client does.

**Cost.** One copy of each request on board.

**Test.** `TestACallerOnBoardMayReuseItsRequest`.
