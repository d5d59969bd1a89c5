# A server refused `DONE` on a call that started offline

- **Found by** a model, as a lead. [An earlier fix](done-offline-did-not-outlast-a-takeover.md) had left it.
- **How it showed.** A takeover rejected the step that released a harmless action. `DONE` on that call, sent to a server, got a final `wrong_state`, though the manual said that any call's report counts.
- **Cause.** The server marked the report as a stray before its shard could vouch for it.
- **Fix.** From format 6 the server vouches for it as the shard would.
- **What stays.** It is still only shown for an echo, and if a tractor of version 5 holds the subject or takes the report. So are `WORKING` and `FAILED` on such a call, since nothing says whether it came before the saved one.
- **Cost.** Not measured.
- **What it missed** is in [a second file](done-on-an-offline-call-was-still-refused.md).
- **Test.** `edge.TestDoneOnACallWhoseReleaseWasNeverSavedCountsAtAServer`.
