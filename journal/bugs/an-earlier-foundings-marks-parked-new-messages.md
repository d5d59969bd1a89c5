# An earlier founding's marks parked new messages

**Found by** a model's reading of [an earlier fix](a-refounded-sites-messages-were-dropped.md). No release had it.

**How it showed.** In a test, a site was founded anew and then had an abandonment. Another site parked its message as `may_repeat`, though this founding had sent it nothing before.

**Cause.** A receiver takes a mark with fewer leaps than the sender's cut for a lost step's. The founding is the high half of the leaps, so any founding with a lower number passed for that.

**Fix.** From format 6, only marks of the sender's own founding count as lost.

**Cost.** None.

**Test.** `shard.TestAnEarlierFoundingsMessagesAreNotTakenForLostOnes` failed without the fix.
