# A docked tractor that had reported held up actions for a whole lease

- **Found by** a model's test run on real processes, on [an earlier fix](takeover-missed-a-docked-tractor.md).
- **How it showed.** A tractor docked with a call under way, and was taken over while silent. It returned and reported, but no action started for 30 minutes.
- **Cause.** A barrier ends when its run confirms that it has stopped. A tractor does that for a run that has lost its chain, and a docked run goes on.
- **Fix.** Such a barrier lists the run's calls, and goes with the report of the last. That serves older tractors too.
- **Not done.** Looking at the commitments that are still unsettled. A check or a ruling can settle one whose call is under way, and a report of no answer changes none that is in doubt.
- **Cost.** The subject's row holds those calls meanwhile.
- **Test.** `edge.TestADockedTractorsReportsEndTheWaitForIt`.
