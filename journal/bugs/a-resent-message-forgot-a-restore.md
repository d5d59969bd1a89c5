# A message that was sent again from a journal forgot the first of two restores

- **Found by** a model's test run on real processes.
- **How it showed.** A site was restored, backed up before its senders had sent again, and restored from that backup. A message's echo was 64 s where 167 s was right, so its timer fired as new work and the crane lifted twice.
- **Cause.** A message that is no longer kept was said to have first set out in the era in which its queue's gap last closed.
- **Fix.** Each stretch of such messages keeps the era in which they first set out. Those that a search finds count as of the first era.
- **Cost.** A queue's row has one more stretch for each restore of its receiver.
- **Test.** `backup.TestAMessageThatIsSentFromAJournalEchoesFromTheBackupThatForgotIt`.
