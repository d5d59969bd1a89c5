# A late refusal held up a tractor's halt

- **Found by** a reading of the code, and then a model's test run on real processes.
- **How it showed.** A halt started 4.3 s after its deadline, while a late refusal of another commitment waited for a check.
- **Cause.** The report waited at the front of the inbox, and a subject did nothing else while its first item waited.
- **Fix.** The report stands aside. Only a move waits for it, for up to 5 s, since the finding would be lost. The same run's halt now starts after 0.03 s.
- **Cost.** Not measured.
- **Test.** `host.TestALateReportThatWaitsForACheckHoldsUpNothingElse`.
