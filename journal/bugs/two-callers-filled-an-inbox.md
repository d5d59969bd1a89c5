# Two callers could take all of an inbox's room for requests

- **Found by** a model's reading of [the shares](../callers-shares.md).
- **How it showed.** One caller queued 5,000 requests and another 2,500. Every other caller was then refused as `inbox_full`.
- **Cause.** A share was a fixed two thirds of the room.
- **Fix.** From format 4, a caller takes no more once it holds twice what would be left. One alone still gets its whole share, and each leaves a third of what it found. On real processes, three callers queued 8, 3 and 1 requests of 1 MB.
- **Cost.** A second caller gets 1,667 small requests where it had 2,500.
- **Tests.** `shard.TestCallersShutOutNeitherEachOtherNorMessages`, `shard.TestALogOfVersion3LetsTwoCallersFillTheRoomAsItDid`.

Nine callers still fill the room with small requests, and three with the largest, of which it holds twelve. Enough callers fill any bounded room, since what is queued cannot be taken back.
