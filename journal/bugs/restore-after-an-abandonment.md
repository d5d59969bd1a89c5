# A restore after an abandonment dropped the messages that waited in the backup

- **Found by** a model's test run on real processes. The fix for messages after an abandonment had made it worse: before, only the positions that were used again were dropped.
- **How it showed.** Ten messages for another site waited in a backup. Their steps were abandoned, the sender sent one more, and the backup was restored. All ten were acknowledged and never applied.
- **Cause.** The receiver had one mark for each era, in which leaps outrank positions. Also, whether a backup has a message's step was judged by position alone, so an echo could repeat a message that was sent after the abandonment.
- **Fix.** A receiver in another site has a mark for each era and count of leaps. A sender notes the leaps of its last such message, and a restore keeps that with the place where the era ended.
- **Cost.** One more mark, of about 20 bytes, for each leap after which the sender wrote to that receiver. Marks are never removed.
- **Tests.** `backup.TestMessagesInABackupArriveThoughTheirStepsWereAbandoned`, `backup.TestAnEchoOfAMessageSentAfterAnAbandonmentAwaitsARuling`.
