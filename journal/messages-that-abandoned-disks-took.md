# Messages that only abandoned disks had taken are not sent again

**Found by** a model's test run on real processes. This is open.

**How it shows.** One site sends three messages to another. Two servers there take the second, and are abandoned. The receiver has the first and third, and nothing reports the gap. By reading, the same holds between two shards of one site.

**Cause.** A sender sends again only when the receiver's site has a new era, and only a restore makes one.

**What a fix needs.** I worked it out this far, and did not build it.

- A site's count of forced recoveries, in the era that other sites send to. Their kept deliveries and their search of journals would then run as after a restore.
- A receiver that refuses an older count, or the next message overtakes the lost one. Senders of earlier releases give none, and must still be served.
- Echoes. The lost steps may have handled the message and started its action, so a plain second delivery would turn a dropped message into a repeated action. An echo lasts as long as the lost history ran, which a shard records only at a restore.
- Within a site nothing records what was delivered, so each shard would keep that for every other, or all journals would be searched.

**Test.** `backup.TestAMessageThatOnlyAbandonedDisksTookIsSentAgain`, which is expected to fail.
