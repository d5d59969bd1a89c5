# A refounded site's messages were dropped

**Found** by a model's test on real processes. A site sent five messages to another, lost its disks, and was founded anew. Of its next eight, five were dropped, and both sites said that all was well.

**Cause.** A receiver tells a repeat by position, era and leaps. A new founding uses all three again. If the earlier one had been restored, its higher era also shut the new one out for good.

**Fix.** A site that is founded in format 6 draws a random number, which its backups carry. Between sites, that is the high half of each count of leaps. Receivers since version 4 keep a mark for each count, so they need no upgrade.
From format 6, one founding's restores shut out no other.

A field of its own would be plainer. But it could not be sent until the receiver's upgrade is finished, and marks from before then could belong to either founding. The site's id would not do, since a restore changes it.

**Cost.** A copy of each delivery to another site, and about ten bytes in each parcel and mark.

**Tests.** `backup.TestTheMessagesOfASiteThatIsFoundedAnewArrive`, which failed without the fix.

**What is left.** A site that version 5 founds anew has no such number.
