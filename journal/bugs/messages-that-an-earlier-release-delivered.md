# A restore did not bring back messages that an earlier release had delivered

- **Found by** a model's test run on real processes.
- **How it showed.** A site took a backup, was sent messages, and both sites were upgraded. That backup was restored. Of 120 messages that version 3 had delivered, 83 came again. Of 20 from version 1, none did. The status was well.
- **Cause.** Only format 4 lists the deliveries that a sender no longer keeps. A queue with no such row was taken to have no gap.
- **What failed.** The first fix listed a queue from its journal's start if the earlier release still kept a delivery of it. That missed every other queue, and senders that had been restored. It is gone.
- **Fix.** A shard notes that it had subjects before format 4. When another site is restored, its leader asks whether that site comes from a backup that may lack such deliveries. If so, it reads each journal once, and the shard lists the messages to that site as unkept. The receivers' marks then pick what is sent.
  - A subject's queues to that site wait until its journal is read, which keeps their order. An unreadable journal is tried again, and holds up only its own subject.
  - A journal does not say in which era a message set out. But an epoch always follows the one before or a restore's floor, so a jump gives the era.
  - The shard cuts the findings off before the first message that it knows of. Later ones may have leaps, which a journal does not show, and would be taken twice without them.
  - A site that an earlier release restored cannot say what its backup had, so it is searched for at the upgrade. It gets, as echoes, what that restore dropped and no later message overtook.
- **Not chosen.** A search at every upgrade would read the whole archive for a restore that seldom comes.
- **Cost.** After a restore of an older backup, messages to that site wait for one read of the sender's history, archive included. A subject with a lost segment sends it nothing until that is put back.
  Other restores cost an upgraded shard one more round trip. Its leader also joins every site in its config at once, since releases before format 3 did not record whom they sent to.
- **Tests.** `backup.TestARestoredSiteIsSentAllThatWasDeliveredBeforeAnUpgrade`, `shard.TestASearchListsOnlyWhatCameBeforeAllThatTheShardKnows`, `shard.TestASubjectWhoseJournalWasNotReadWaitsPastTheSearchsEnd`, `shard.TestASearchTellsEachErasMessagesByTheirEpochs`.
