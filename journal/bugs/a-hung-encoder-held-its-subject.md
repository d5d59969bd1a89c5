# An encoder that hung held its subject for good

**Found** by a reading of the code, in [parking-review.md](../parking-review.md).

**Cause.** A state is encoded after a step, at a load, for a standby and as it leaves memory. All four waited for the encoder without limit.

**Fix.** They share the watch that [rebuilds](hung-rebuilds-took-all-of-a-shards-loaders.md) have. After 30 s the encoder is left with that copy of the state, and the subject loads another.
That host takes no snapshot of it until the call returns, and status names it.

**Cost.** A timer for each encoding.

**Test.** `host.TestAnEncoderThatHangsHoldsItsSubjectOnlyOnce`.
