# Work that was reported done looked under way

- **Found by** a reading of the code, and then shown in memory.
- **How it showed.** `DONE` went to a server while the subject's tractor was offline. The commitment looked accepted and awaiting its report, and only the inbox told otherwise.
- **Cause.** A read added a waiting ruling to a commitment, but no waiting report.
- **Fix.** Such a commitment has a `wait` with the cause `REPORTED`, which says who reported what. It needs no format.
- **Cost.** Up to three lookups for each long action that is read while its subject's inbox is not empty, or a walk of that inbox if it was repeated.
- **Tests.** `edge.TestACommitmentShowsTheEndingThatWaitsForItsTractor`.
