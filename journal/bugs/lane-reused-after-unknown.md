# A server reused the lane of an id that it had given out

- **Found by** a model's test run on real processes.
- **How it showed.** A frozen server answered `unknown` with the id that it had made. A retry or lookup under it got `superseded`, though the step was saved.
- **Cause.** The step's receipt freed the lane, whether or not the caller ever got that receipt.
- **Fix.** A lane is freed after the wait for settlements, and only if the receipt comes before the call's own deadline.
- **Cost.** A lane stays in use for the whole of a wait, so more lanes are in use.
- **Test.** `gateway.TestALaneThatWasNamedToACallerIsNotUsedAgain`, `gateway.TestAReceiptWhoseSettlementIsOpenNamesItsID`.
