# A parked retry on board broke the tractor's link

- **Found by** a model's test run on real processes.
- **How it showed.** Without TLS, `parked retry` at a tractor was answered `unknown`. Each try closed its link, so other requests were only provisional.
- **Cause.** The on-board API forwards the call, and the relay ended the link for any command that a tractor may not send.
- **Fix.** The relay answers it as `forbidden`, as it did with TLS.
- **Cost.** None.
- **Test.** `edge.TestACallThatOnlyServersTakeIsRefusedOnBoard`.
