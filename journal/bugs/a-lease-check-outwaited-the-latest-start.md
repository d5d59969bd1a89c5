# On a tractor, a lease check past the latest start took a minute

- **Found by** a model's test run on real processes.
- **How it showed.** The latest start passed while a performer connected. `CheckLease` returned after 60 s, and the commitment expired only then.
- **Cause.** The check waited for the expiry, and the expiry for the call to end.
- **Fix.** Within a call, every wait for leave to start ends at the latest start: for the lease, for the site's word and for the terms.
- **Cost.** None. If the bounds on the time narrow again, the kept release is tried again.
- **Test.** `edge.TestALeaseCheckPastTheLatestStartFailsAtOnce`.
