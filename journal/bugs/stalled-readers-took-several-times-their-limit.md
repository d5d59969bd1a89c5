# Stalled readers took several times their limit

- **Found by** a model that tested real processes.
- **How it showed.** 900 HTTP followers that read nothing took a server to 1.5 GiB. Unread answers are limited to 256 MiB.
- **Cause.** The count was of the bytes being written, not of the memory that waited with them:
  - JSON lay in a buffer of twice its size, and a gRPC message in one from a pool, up to twice its size or more.
  - A follower kept its decoded page, and a feed the four parts that it had read ahead.
  - The receipts that a `SendStream` had handed to gRPC were not counted, nor a backlog under 256 KiB. A small receipt takes ten times its encoded size.
  - Small messages were never counted, though gRPC keeps 64 KiB of them for each stream.
- **Fix.** What a blocked write keeps is either dropped first, or counted at its size in memory. Every stream goes through the same wrapper.
- **Cost.** A copy of each large JSON answer, an allocation for each gRPC message over 512 KiB, and two turns at the server's lock for each batch of receipts.
  Receipts are no longer compressed. Connections are closed at 256 MiB of memory, which is sooner than before: 64 feeds that all read large entries slowly can reach it.
- **Test.** `gateway.TestStalledReadersTakeNoMoreMemoryThanIsCounted`. All eight sorts of reader failed before.

On real processes, with 900 readers of one server that had 140 MiB resident at rest, in MiB. One run each.

| Readers | Live heap, before | After | Peak resident, before | After |
| --- | --- | --- | --- | --- |
| HTTP followers | 806 | 314 | 1,275 | 727 |
| HTTP reads | 557 | 279 | 1,062 | 772 |
| gRPC followers | 464 | 300 | 922 | 728 |
| Feeds over gRPC, of which 64 were let in | 333 | 329 | 690 | 797 |
| `SendStream`, with replies of 900 KB | 858 | 445 | 1,556 | 1,145 |
| `SendStream`, sending bad requests flat out | 806 | 389 | 1,593 | 958 |

The rest of the resident memory is the collector's room for garbage. The fifth row's heap also has the steps that were being saved.

The first fix missed a feed over HTTP: its page was cut at the edge of a 64 KiB buffer, and only that piece was counted.

Whole requests that gRPC has taken for a stream, up to 4 MiB, count only once its receipts have backed up. Counting them always would close the connections of callers that a busy server is only holding back.
