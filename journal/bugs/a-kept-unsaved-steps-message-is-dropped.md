# The message of an unsaved step that an abandonment keeps can be dropped

This is not fixed.

- **Found by** a model's test runs on real processes, with two sites. In 3 of 9 runs that each gave up steps two or three times, one or two of some thousands of messages were in their sender's journal and not in their receiver's.
- **Cause.** The survivor had been cut off while it led, so its log ended with steps that were never saved. A forced recovery keeps those, since it cannot know that.
  The other two had meanwhile used the same positions, and sent messages from them. Both sorts have the same leaps, so the receiver's mark takes the kept message for a repeat.
  By a reading of the code, version 4 does the same.
- **How much is lost.** In the one case that was traced, the caller had retried, and the receiver had the same message from the lost step. Without a retry it is lost, though nobody was told that its step was saved.
- **Not built.** The marking could give waiting messages the new leaps, and a receiver whose old mark has passed one could park it as `may_repeat`. That needs a field in the parcel, and a receiver of version 4 would apply it twice.
  To spare the messages that were simply on their way, it should cover only the entries past the survivor's commit point.
- **Test.** `shard.TestTheMessageOfAnUnsavedStepThatAnAbandonmentKeepsIsNotDropped` is expected to fail.
