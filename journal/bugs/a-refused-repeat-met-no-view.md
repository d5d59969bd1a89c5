# A refused repeat killed a host that was loading its subject again

**Found by** CI. Two runs of the black-box check each lost a tractor with exit status 2, and kept no log. A third, with `-keep`, lost a server and showed the nil pointer.

**Cause.** [An earlier fix](repeats-put-off-their-checks.md) looked at the subject's view when a repeat was refused. But the end of a call comes as a note, at any time,
and there is no view between a discard and the next load. The other notes were read for the same mistake, and none touches the view.

**Fix.** With no view, no release counts as current.

**Cost.** Such a refusal is not checked at once. The next one is.

**Test.** `host.TestARepeatMayBeRefusedWhileItsSubjectLoadsAgain`, which crashed without the fix.
