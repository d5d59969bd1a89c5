# An older server took a dismissal for a ruling

**Found by** a model's reading of the code, and then shown on real processes.

**How it showed.** On a half-upgraded site, `resolve --dismiss-contradiction` named a commitment in doubt. A server of version 5 cancelled it for good. It ignored `--report-by` likewise.

**Cause.** gRPC drops a field that its reader does not know. Only `--keep-echo` had a guard, in the command, and that asked the wrong site.

**Fix.** The Go client, which every command uses, sends an older server no call with a field that the schema marks as newer and not advisory. The command's own guard is gone.

**Left.** A client that is generated from the schema has no such guard.

**Cost.** Such a call goes to an upgraded server, and is refused if there is none. So on a site that is all of version 5, only that release's `resolve-many` cancelled accepted long actions, until [a later fix](resolve-many-cancelled-no-long-action-at-version-5.md). At first the client tried no other server, which a run on real processes found.

**Test.** `client.TestAnOlderServerGetsNoDecisionThatItWouldMisread` failed without the fix.
