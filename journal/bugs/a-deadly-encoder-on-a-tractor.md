# A deadly state encoder killed its tractor at every start

**Found by** a model that tried to break [an earlier fix](two-deadly-items-on-a-tractor.md), on real processes. One saved event made the encoder overflow the stack: 90 deaths in 45 s, and the status was well.

**Cause.** Only handlers were named before they ran. The state is also encoded as it loads, and between steps.

**Fix.** The encoder has a place and a count of its own. After four deaths the tractor goes on without it for the same growing spans, and the status counts it as a hung handler. The same run now has 4 deaths.
A death within a step counts against that step's input too, since the encoder may survive the state before it.

**Cost.** No snapshots meanwhile, and one death an hour until the code is mended.

**Left.** Code that kills while it replays saved events, which was [mended later](a-deadly-replay-killed-a-tractor.md).

**Test.** `edge.TestATractorGoesOnWithoutAnEncoderThatKeepsKillingIt`.
