# A provisional refusal named no id

- **Found by** a model's test run on real processes.
- **How it showed.** A request with no id was refused by its handler on an offline tractor. The receipt was provisional but named no id, so `GetOutcome` could not be asked for the verdict.
- **Cause.** Any refusal that is not retryable counted as final, which frees the lane and leaves the id out.
- **Fix.** A provisional one is not final.
- **Cost.** Each retires its lane, as a provisional success does.
- **Test.** `edge.TestAProvisionalRefusalNamesTheIDThatItsRequestWasGiven`. The fix was not run again on real processes.
