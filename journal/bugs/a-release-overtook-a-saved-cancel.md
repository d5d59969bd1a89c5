# A release overtook a cancel that was saved before it

**Found** by a model's test run on real processes. A commitment waited unreleased, and was cancelled while over 1 MiB was in its subject's inbox. The next host released it, and the action ran.

**Cause.** A host releases what it can once the page that it has read is used up. The shard accepted that, and was asked about a waiting cancel only for a commitment that had been in doubt.

**Fix.** From format 4 on, the shard's answer to such a step says that a cancel waits. The host then asks before it starts the action, is refused, and hands the release back.
A tractor's steps get no such answer, so it asks about every release but one in the step that opens the commitment.

Releasing nothing until the inbox is read to its end was rejected by reading. It would starve a busy subject, and miss a cancel whose wake is still on its way.

**Cost.** On a tractor, one more round trip before an action that had to wait. If the link fails just then, it starts when the link is back.

**Tests.** `host.TestACancelThatIsSavedBeforeTheReleaseIsNotOvertaken`, `edge.TestATractorStartsNothingWhoseCancelWasSavedWhileItWasOffline`.
The second mostly passed without the fix until its link had a delay, and the release fell just after the link came back.
