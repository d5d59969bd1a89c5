# Backups that resume, and never end

A pause of 0.6 s on any leader ended a backup, and each was full: 33 days for a site that is a year old. Both came from one choice. The cut pinned a copy of every
shard at one moment, and those pins lived in the leaders' memory until the last byte was sent.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Keep the pins, on streams that outlast a pause | A killed server still loses its pins, and then every shard must be sent again. |
| Copy the live state every few seconds | The live state has each shard's unsealed entries and two days of request ids. That is far more than a few seconds of log. |
| Each leader uploads its own log, and a restore works out the cut | It scales further, but the restore would have to trace every parcel through the logs, and a file would need a second design. |
| **Copy each live state whenever, follow its log, and cut last** | Chosen. |

The cut is now only an index for each shard, so the hold needs no checkpoint. Nothing is pinned but the one copy that is being read. All that a backup has done fits in a small
record, which goes out with each piece. Any server can go on from it: for a client that lost its stream, or as the next keeper of the continuous backup.

If a log is trimmed before it is read, that shard's live state is copied again. One server carries the whole stream, compressed by the replicas. That bounds a continuous backup at what one server can upload.

## Keeping up

The first version passed every test in memory, and fell behind for good on three machines at 50,000 steps a second: 64 s old after a minute. These were mended in four steps.

| Found | Change | Age afterwards |
| --- | --- | --- |
| The Raft log was taken to be in the page cache. It is written past it, so each entry was a disk read, on the Raft loop. Leaders and uploads were also waited for in turn. | A leader keeps 2 s of log while a backup follows it. Older entries are read off the loop. Leaders and uploads go in parallel. These were not timed apart. | At most 8 s over 4 minutes |
| A restored site had no backup after 150 s. A slow round of logs left the copy one part, and a new keeper began the copy again. | The copy gets half a second between rounds, and an unfinished series saves its progress. | At most 8 s, until a server turned slow |
| That server handed its shards over. The new leaders had nothing in memory, the machines had no processor to spare, and the logs were trimmed. The age passed 140 s. | Each shard's log is read from one fixed replica, which keeps 12 s. The leader only stands in. | Behind again when each server was killed in turn. The store's disk then filled, so its recovery was not seen. |
| A dead server takes its seconds with it. | Every replica keeps them, for about 200 MB more on each of three servers. | Up to 37 s through three kills |

That last run still misses 30 s. The servers had no processor to spare, took turns at being slow, and so moved the keeper five times in 15 s. It was not repeated without a backup.
At 15,000 steps a second on one machine, with a server killed every 12 s, the age stayed under 7 s through ten kills.
A keeper that does not follow a leader, and a log that is not trimmed ahead of the backup, are the next things to try.

The seeded days found that a clock which was briefly ahead named a point that then passed for the newest. A later point is now named just after any such.

## Two keepers at once

The leader of shard 0 keeps the continuous backup, and a deposed one may not know it yet. Conditional writes could fence it, but not every S3 server has them.
So nothing that a restore needs is ever overwritten: parts are named by their hashes, and each point lists its own.

## A restore's time

It is the live state plus the log since that was copied. A new series begins after 1 GiB of log, and the old one runs until the new one has a point. Without that overlap
the backup would age for as long as the copy took. A restore from the site's own archive reads segments only briefly, so it checks hashes and not chains.

The target of a minute was met with 0.8 GB of live state (25 s), and missed with 2.5 GB (89 s). Of those, 56 s went on copying from the one founder, whose copies share 64 MiB/s although no caller can be served yet.
That cap was [lifted later](urgent-copies.md), until a shard has its second copy.
