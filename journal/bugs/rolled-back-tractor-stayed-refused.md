# A rolled-back tractor was refused for an action that was settled

- **Found by** a model's test run on real processes.
- **How it showed.** A tractor's code lacked an action that its subject owed, so a server took the subject and settled it. An undock was refused until the tractor restarted.
- **Cause.** The tractor kept its host's refusal for good. That was right while only events caused one, which never leave a journal and which the shard may not list.
- **Fix.** A refusal for an action ends at the next look at what the subject needs, which the shard lists in full.
- **Cost.** Not measured.
- **Test.** `edge.TestARolledBackTractorGetsItsSubjectOnceTheActionIsSettled`.
