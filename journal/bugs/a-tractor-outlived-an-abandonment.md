# A tractor went on from steps that an abandonment had given up

**Found by** a model's test, written to look for [the same fault as a worker's](a-host-outlived-an-abandonment.md).

**How it showed.** Requests at the site stayed queued for an idle tractor that was online. One that had rebooted since the surviving copy took its own earlier run for a twin, and stood by.
And a retry on board was answered with the position of a step that was gone.

**Cause.** A tractor knew only of restores. It took a shard that was behind for a stale replica, for ever, and kept its memory of requests when it took its subject up again.

**Fix.** It asks again through a barrier, and ends its chain if the shard is still behind. A holder of its name with an earlier epoch is no twin. A base has the shard's count of forced recoveries, and with another count the tractor learns the day's ids anew.

**Cost.** Its unsynced steps that follow the lost ones are rejected and listed, as before. Until it has reached the site it cannot know, and gives the first results. A tractor that is not upgraded keeps these faults.

**Test.** `edge.TestATractorGoesOnAfterStepsThatItUploadedWereAbandoned`.
