# A deduplicated action's repeats put off its checks

**Found** in the record of a model's load run. A repeat was refused with 422, and the commitment then stayed in doubt for about 90 s with no check.

**Cause.** The mark that [ended the resending](one-refused-repeat-ended-the-resending.md) had also brought the check forward. Without it the check waited for the eighth repeat.

The test showed an older fault too. From the eighth repeat on, a repeat and its check each waited their own 30 s. So both were a minute apart.

**Fix.** Once a repeat is refused, a check follows each one. Such a check does not wait: the wait is for a late report, and this host has just had the report.

**Cost.** Twice the calls and checks for a commitment that stays in doubt. The check can close the key of a repeat that timed out a moment ago, which costs that call and cannot repeat it.

**Left.** The first eight repeats with unknown outcomes still take the place of checks, as the manual says. That is about 60 s.

**Tests.** `host.TestARefusedRepeatIsCheckedAtOnce`, `host.TestRepeatsAndTheirChecksAreEachAtMostThirtySecondsApart`.
