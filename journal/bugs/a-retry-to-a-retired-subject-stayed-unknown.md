# A retry to a retired subject stayed unknown

**Found** by a model's test run on real processes. A request was lost on its way, and its subject retired. All of 50 retries ended `UNKNOWN`.

**Cause.** Clients list the refusals that speak for earlier attempts too, and `retired` was never added. The shard says it only when it has no record of the id.

**Fix.** The Go and TypeScript clients both take it as final. That costs nothing.

**Test.** The case "a retired subject after a cut" in `test/conformance`, which runs against both.
