# A `DONE` in a rejected step was lost, since steps were listed out of order

- **Found by** a model's test run on real processes.
- **How it showed.** A tractor opened a commitment offline, acknowledged a large `DONE`, and was taken over. All its steps were listed as rejected, but about one time in 24 the commitment never showed the report.
- **Cause.** Once one upload was rejected, the tractor anchored all that descended from it, to list them without waiting. But the upload before might have left unanchored, ahead of that verdict, and so was not listed.
  A trace of the shard showed positions 3 to 5 denied, 6 listed, and then 3 to 5 listed. The `DONE` at 6 found no commitment, and its second copy was skipped as a repeat.
  By a reading of the code, a change of leader could do the same, a hand-back could pass the release before it, and an upload with only kept reports could pass the step that opens their commitment.
- **Wrong guess.** That it took a change of link, or an undock. One link and a plain takeover are enough.
- **Fix.** A tractor anchors an upload only when it has every earlier verdict, and after a rejection it sends one at a time.
  For tractors of version 5, the relay holds an anchored upload that continues the one before until that is answered, and takes the anchor off unless it was saved or listed. An upload with only reports waits likewise.
  No verdict of the shard changes, so this holds in every format.
- **Not chosen.** The shard could refuse a step whose predecessor is not listed, but it cannot tell that from a real gap in a damaged spool. It could take evidence again from a repeat, but only in format 6, and a hand-back that came too soon would have counted by then.
- **Cost.** Rejected steps go up at 32 KiB for each round trip, where four such uploads could be under way. Sound steps are not slowed.
- **What is left.** The relay knows only its own link. A tractor of version 5 could still get ahead if its session moved to another server in the instant between an answer's arrival and its reading of it. That was not seen, and upgrading the tractor ends it.
- **Real processes.** With twelve tractors on slow links, 12 of 48 reports were lost before and none after, with tractors of either version.
- **Tests.** `edge.TestNoRejectedStepCanBeListedAheadOfAnEarlierOne`, `edge.TestADoneInARejectedStepShowsThoughAnOlderTractorAnchorsItTooSoon`, `relay.TestAnUploadStaysAnchoredOnlyIfTheStepsBeforeItWereTaken` and `relay.TestAKeptReportWaitsForTheStepsBeforeIt`.
