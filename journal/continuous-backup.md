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

The log is read from the Raft log. A buffer beside it would hold the same bytes on all three replicas, in case of a failover. If the log is trimmed first, that shard's live state is copied again.

One server carries the whole stream, compressed by the leaders. That bounds a continuous backup at what one server can upload.

## Two keepers at once

The leader of shard 0 keeps the continuous backup, and a deposed one may not know it yet. Conditional writes could fence it, but not every S3 server has them.
So nothing that a restore needs is ever overwritten: parts are named by their hashes, and each point lists its own.

## A restore's time

It is the live state plus the log since that was copied. A new series begins after 1 GiB of log, and the old one runs until the new one has a point. Without that overlap
the backup would age for as long as the copy took. A restore from the site's own archive reads no segment, so it checks hashes and not chains.
