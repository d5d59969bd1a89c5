# A withdrawn cancel stopped its subject for good

**Found by** real processes under load, with two of three servers abandoned after the third was cut off as it led. One subject then had no host for the three minutes that were left, and its inbox grew to 30 items.
Its host logged once a second that `the step may have been taken before a restore, and must have an echo`.

**Cause.** A commitment whose unsaved cancel is withdrawn is an echo, and the shard wants that echo on any step that flags it overdue or settles it. The host added the echo just before it ran the handler.
But it runs none for such a commitment unless the work proves to be done, since the subject has heard the cancel. So the step had no echo, the shard refused it, and each new host made the same step.
A deadline did this with no operator's help, and so did a ruling with `--keep-echo`. The tests had only a plain ruling, which needs no echo.

**Fix.** The host adds the echo before it asks whether a handler is to run. That is one line moved, and costs nothing.

| Option | Why not |
| --- | --- |
| Have the shard want no echo where no handler runs | It changes a verdict, and the same step may cancel the commitment's followers. |
| Flag no withdrawn commitment as overdue | It leaves the ruling's case, and hides a late doubt from listings. |

**Tests.** `backup.TestASubjectGoesOnAfterTheDeadlineOfAWithdrawnCancel`, `backup.TestASubjectGoesOnAfterARulingThatKeepsTheEchoOfAWithdrawnCancel`. Both failed without the fix.
