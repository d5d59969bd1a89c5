# A tractor checked the key of a server's live call

**Found** by a model's test run on real processes. A server started a slow action for a docked subject, which was then undocked. The server paused for a moment, and the tractor's check closed the key under its call.

**Cause.** A tractor's host had no way to ask another host whether it is still at work, and took that for no.

**Fix.** It asks over its link, and the server makes [the inquiry](a-worker-checked-another-workers-live-call.md) for it.

A tractor that is offline hears nobody, so it still checks, as a server does of a host that it does not hear. So does one of an earlier version.

**Cost.** A round trip before each check of an earlier epoch's release, or a wait of a second for a link.

**Test.** `edge.TestATractorMakesNoCheckWhileAServerIsAtWork`.
