# After `abandon --yes`, messages of new steps were dropped

- **Found by** a model's test run on real processes.
- **How it showed.** A sender lost ten saved steps, and saved fifteen new ones. The messages of the first ten were acknowledged and never applied.
- **Cause.** The positions were used again, and the receiver's mark took them for repeats.
- **Fix.** A forced recovery skips a billion Raft terms. Parcels and marks carry the count of such leaps, which is compared before the position. That holds within a site too.
- **Cost.** Eight bytes in a mark, after a leap. A timer that fires again, since its step was lost, still sends its message again.
- **Tests.** `backup.TestMessagesArriveFromPositionsThatAnAbandonmentUsesAgain`. `backup.TestOldMessagesAreSentAgainInOrderThoughTheirPositionsWereAbandoned` adds a restore of the receiver, and found no fault.
