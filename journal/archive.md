# The archive

Disks grew for ever, and so set the number of servers. Sealed segments never change and are named by their hashes, so any object store can hold them.

## The library

The AWS SDK for Go v2 was chosen over minio-go, which was not tried. It is what defines "the usual credentials". It has a package of its own, and a test keeps it out of a tractor.
Reading its source (core 1.49.0, S3 1.116.1) changed these defaults:

| The SDK | What Tessel does |
| --- | --- |
| Three attempts, up to 20 s apart | Up to 250 ms apart. A reader is waiting, and uploads are retried from outside. |
| A quota of 500 retry tokens, at 14 a retry | None. An outage would spend it in 36 retries. |
| Times out a dial and a handshake, and no whole call | 15 s for each call, and more by size |
| Asks the EC2 metadata address when it finds no credentials | Only if the operator says so. Off EC2 that address may be anyone's. |
| Lists 1,000 keys a page | Its paginator. A test lists 1,010 on SeaweedFS. |

## What the log records

One number for each shard: how many of its first segments have been read back. A flag on each segment would let uploads pass one another, but every reader
would then need a set. The price is that a segment with no copy anywhere stops the count, and with it later backups. The status says so.

The log does not name the archive. A name would flap while servers restart with a new setting.

## Who checks before a drop

The leader's read-back shows only that the leader's archive had the object once. A folder that is not mounted on one server, or an object lost in the months
between upload and drop, would pass. So each replica reads the whole object again just before it drops its copy. Each byte is read back four times in all.
That also settles "no copy is dropped while the archive is down", with no state to keep.

## Oldest first

Segments have no time, and a server has many shards. Ordering them by their files' times would be upset by each repair. Each shard gets an equal share of the
limit instead, and keeps its newest segments. A repair can work that out before it has fetched anything. A shard that grows faster keeps a shorter past.

An index whose range is all dropped goes too, if a higher one covers it. Otherwise indexes alone would pass any limit in the end.

## Finding bad objects

Reading everything back on a schedule costs money at a cloud's prices, and mends nothing once the local copies are gone. So the check that matters is the one before a drop.
Listings find missing objects cheaply, a read that fails its checksum tells the archiver, and a scrub of 64 KiB/s samples the rest.

## What the tests found

- One seeded day in 150 reported a missing object for ever. A leader had made a segment and lost its place before it was sealed. The file covered entries that were archived, so it passed for archived.
- With every second call failing, uploads fell behind two shards. Each segment waited for the one before, through pauses of up to a second. A shard's next 16 now go at once, and the pause is shorter.
