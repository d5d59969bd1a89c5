# An encoder that killed its process was not counted

**Found** by a model's reading of the code, and then shown on real processes. One state's `MarshalJSON` overflowed the stack. Three servers that were restarted at once died 55 times before its subject was set aside, by luck. A model's test run found it too, with no caller: up to 124 deaths a minute, which are now 7.

**Cause.** The weigher encodes a state up to a second after its step. For a standby that was outside the follower's mark, so a server never stopped keeping standbys.
For a held subject it was outside any trial, and the next host, which saved a step before its own weigher came, cleared the count.

**Fix.** The mark is set while any goroutine runs a kind's code on a standby. A load that follows a death, or is on a young host or on trial, encodes a changed state before the subject's first step.
A deadly encoder then counts as a deadly `apply` does. The same run took 16 and 19 deaths, about half of them in standbys, which have a count of their own.

**What failed.** At first a load from a standby was spared. A restarted server builds standbys as it replays its log, and so took the subject up unencoded: 24 and 33 deaths.
The mark first had a lock, which would have been held through a write that waits for room.

The follower's mark and a trial's were not made one. A trial's names a subject's note in the shard, and a standby has none; neither would have covered the weigher.

**Cost.** Such a load does at once what the weigher would have done a second later. An ordinary kill is likelier to fall within the mark, by up to the weigher's quarter of the time, and two in a row switch standbys off for an hour.

**Also.** A hand-over that came during a subject's last turn could leave it taking one step a turn, and leave the next user of its mail a second for its encoder. Both flags now end with the turn. That was only read. `host.TestAHurryThatComesInASubjectsLastTurnDoesNotCutItsLaterOnesShort` shows the first; the second could not be shown.

**Tests.** `host.TestAStandbyIsEncodedOnlyUnderTheMark`, `host.TestASubjectWhoseEncoderKeepsKillingItsHostIsSetAside`, `host.TestAYoungHostEncodesAStandbyBeforeItSavesAStep`.
