# Revocations had to be copied everywhere

**Found** by a model's test runs on real processes. A server that had missed the list went on admitting a revoked caller, with a clean status. A tractor that had synced with sound servers then trusted a revoked one.
A reading of the code added that a restart took up an older file.

**Cause.** Only the Go client learnt the list from others. Every other process read its own file, and remembered nothing.

**Fix.** The list is signed and numbered, so anyone may bring it. Servers, workers and guests send it on each link, and servers give it to tractors with a heartbeat. A process passes a list on only after it has closed the links of those that it names.
Servers and tractors store it in their data folders. The setting's own file was not used for that, since it is often read-only, and a tractor need not have one.

Making the setting compulsory for tractors was the other way. The file would still have gone stale.

**Cost.** Each new link carries the list once, unless it is empty. A worker has no disk, so after a restart it knows only its file until it reaches a sound server. [The TypeScript client](the-typescript-client-learnt-no-revocations.md) came later.

**Tests.** `node.TestARevocationReachesEveryServerAndOutlastsItsFile`, `edge.TestATractorLearnsOfARevokedServerAndRemembersIt`.

**What failed.** Under the race detector, CI found the list in use being changed. The in-memory disk overwrites what it is given, as its interface allows, so it now gets a copy.
