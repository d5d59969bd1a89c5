# A ruling brings its own date

- **Found by** a model's test run, with real tractors of version 3.
- **How it showed.** In two ways. Such a tractor's echo opened a harmless commitment, and 12 s after the restore `subject end-echo` listed it as spent and ended it. A crane lifted a box twice.
  And a tractor that was upgraded after a checkpoint took a ruling, went offline, and had all 20 of its next steps rejected.
- **Cause.** Version 3 drops `echo_until_unix_ms`, from its steps and from its copy of a commitment. A ruling judged each copy by its own date, and took none for 1970.
  So it ended an undated echo at once. Where only the holder's copy was undated, it ended that and not the shard's row, and the shard refused the step that followed.
- **Fix.** The ruling carries a date, no earlier than that of the site's restore, of any echo that has come to the subject's inbox, or of any of its commitments. Shard and holder both judge by it, so it no longer matters which copy kept its own.
  An echo that comes with no date is taken to be from a restore just then. With no date at all, nothing is outlived.
- **Not done.** Never ending an undated echo is simpler, but a loop of harmless actions hands it on, and would stay an echo for good. The date of the site's own restore is not enough, since a message may bring an echo of a later one.
- **Cost.** One more field in a ruling and in a subject's row. A subject that has had echoes of several restores waits from the latest before its harmless ones can be ended.
  Builds of version 4 from before this change ignore the ruling's date, so a tractor must not stay on one.
- **Tests.** `shard.TestARulingEndsAnUndatedHarmlessEchoOnlyOnceItIsOutlived`, `shard.TestARulingEndsARowAndItsUndatedCopyTogether`. On real processes the box is lifted once, and no step is rejected.
  With a wait until the echo is outlived, the ruling ends both copies and no step is rejected. The box is then lifted again, as the manual warns of a ruling on work that was done.
