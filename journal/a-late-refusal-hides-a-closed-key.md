# A late refusal hides that a check closed the key

**Found** by [a reading of the code](reviewing-new-rules.md). It is open.

**How it shows.** A fenced host's call arrives after its successor's check has closed the chosen key, and the refusal overtakes the check's answer. The commitment is rightly cancelled, but as `REPORT` and not `KEY_CLOSED`.
So the key is free for another commitment, whose call the target refuses too.

**Why it is left.** The host knows only that the key may be closed. Writing `KEY_CLOSED` would be false whenever the check never arrived.
Waiting for a check's answer would be true, but would keep in doubt what is proved to have had no effect, for as long as checks fail. Neither was built.

**Test.** `host.TestALateRefusalOfAChosenKeyThatACheckClosedHasThatBasis`, which is expected to fail.
