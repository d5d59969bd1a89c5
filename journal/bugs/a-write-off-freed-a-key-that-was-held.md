# A write-off freed a key that was held

**Found by** asking which keys an operator cannot know.

**How it showed.** A commitment that starts in an hour had its key, and that grant was sealed. The file was lost and written off, with every key that the crane had seen. A rival was then granted the key too.

**Cause.** The write-off trusts the outside systems' lists, and no system has seen a key whose action has yet to start.

**Fix.** Before a leader closes a record that lists files of keys, it repeats the claims of the site's unsettled commitments, as it does after an abandonment.

**Cost.** Such a shard reads the unsettled commitments once. If that outlasts the call, the closing is refused, and the next goes on from there.

**Test.** `TestAWriteOffFreesNoKeyThatAnOpenCommitmentHolds`.

**Not taken.** A sweep of all commitments would spare the operator the list, but it needs the history, which may be what is lost. Doing this in the command would leave the API without it.
