# A read of a state that needed over 3 s never ended

**Found by** models' runs on real processes. There were two causes, and in both each retry began again.

## A retired subject in the archive

**How it showed.** A subject of 900 entries lay in about 200 segments of a store that answers in 30 ms. Once it had retired, every read of its state ended `unavailable`.

**Cause.** A slow replay outlasts its readers, and a page of a journal ends after 500 ms of segments. But the first page comes with the image, which had no such end, and the replay had not begun.

**Fix.** An image's page ends as any other does. That also serves a host that passes over every snapshot.

**Wrong guess.** We first blamed retiring, which deletes a short journal's snapshots. Keeping them would not do: a retired subject's last 256 entries are in the archive too.

**What stays.** The segments are still read in turn. With about 750 of them, four runs of four were still building the state after 39 s. Reading ahead was not tried.

**Test.** `archiver.TestARetiredStateIsReadFromManySegmentsOfASlowArchive`.

## A large state on a slow link

**How it showed.** A worker's links carried 200 KB a second. A state of 1 MB was never read, and requests to the worker's other subjects took up to 6 s.

**Cause.** The gateway waited while something arrived from the shard's leader, but a state comes from its host. Each retry put another megabyte on the link. The transport lets other frames pass between an answer's pieces, but by then the socket's buffers hold it all.

**Fix.** A host leaves a state of over 32 KiB under its digest, and the asker fetches it a piece at a time, sized to cross in 300 ms. All readers share one piece in flight from each host, and what has come. The gateway waits while pieces arrive.
The same run now reads the state in 11 s, through the client's retries at three servers. Other requests took at most 613 ms, against 104 ms before the read.

**Not taken.** Giving a retry the answer to an earlier try: it may lack a step that was saved in between, and a server cannot tell a retry from a new read. So each read has the state built again, and only equal bytes are reused.
Waiting longer alone would end the read, and leave the jam.

**Cost.** A state of 1 MB takes five more round trips on a fast link, and a hash. Each end keeps up to 64 MiB for a minute.

**What stays.** A state that changes between tries must cross within one of them. The Go client's last up to a minute. A host of version 6 sends the whole at once.

**Test.** `node.TestALargeStateCrossesASlowLinkAndHoldsUpNoStep`.
