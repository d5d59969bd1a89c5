# `abandon` passed over a quiet shard that could not save

**Found by** a model's test run on real processes: 5 of 5 runs, and 1 of 3 on version 5. [An earlier fix](an-idle-shard-passed-for-stuck.md) made it likelier.

**How it showed.** Five servers lost a follower and both witnesses of an idle shard. The command exited 0 with no line for it, and it saved nothing until the command was given again.

**Cause.** Two replicas keep their leader. A group with a leader counts as stuck only if an entry waits through the survey, and an idle one has none.

**Fix.** If a named server is one of its witnesses, an idle leader proposes an empty entry as the survey begins. A group that can save commits it, and is left alone.

**Cost.** That entry, in a preview too.

**Test.** `multiraft.TestAnIdleGroupThatKeepsItsLeaderIsForcedOnlyIfItCannotSave` failed without the fix.
