# A restore did not bring back messages that an earlier release had delivered

- **Found by** a model's test run on real processes. It is partly open.
- **How it showed.** A site took a backup, was sent messages, and both sites were upgraded. That backup was restored. Of 120 messages that version 3 had delivered, 83 came again. Of 20 from version 1, none did. The status was well.
- **Cause.** Only format 4 lists the deliveries that a sender no longer keeps. A queue with no such row was taken to have no gap.
- **Fix.** A delivery that an earlier format kept is known by its lack of an era. When it is put back or dropped, its queue gets a row from the start of the journal. The receiver's mark says where the search begins.
- **Cost.** After a restore, such a queue asks for the mark first. If the receiver has none, the sender's journal is read from its start.
- **Left.** A queue of which the earlier release kept nothing, and a sender that had itself been restored by then. Neither site knows that such a queue exists, so only a search of all the sender's site's history would find it.
  At each restore that would hold up every message to the restored site. Once, after the upgrade, it would read the whole archive, and needs a new command and a record of its progress. That is the fix to try, and it was not built.
  A backup that is taken after both sites are upgraded has none of this.
- **Tests.** `shard.TestARestoredSiteIsSentWhatAnEarlierReleaseNoLongerKept`. `shard.TestARestoredSiteIsSentAQueueOfWhichAnEarlierReleaseKeptNothing` shows what is left.
