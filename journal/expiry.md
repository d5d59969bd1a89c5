# Expiry

Nothing was ever deleted, and at its peak a terminal writes 780 GB a day. This is the first feature that destroys data on purpose, so `spec/expiry.pml` came before the code.
`keep_history` is off by default for that reason. [What remains](#what-remains) is at the end.

## The design

A subject's state is [its beginning and its later entries](snapshots-and-builds.md#what-a-snapshot-means). Expiry moves the beginning, a *span* of up to 16 segments at a time.

1. Each seal is dated by the shard's clock and the site's time. A span is due when both say that it is a period old.
2. The leader reads the span's files, and finds each subject's last position and hash there.
3. A host that has the kind replays the subject up to there, twice, and restores the result once more. If all three agree, it saves that as the *beginning*. The subject's entries have then expired for every reader.
4. The leader logs the *floor*. The shard takes it only if the beginnings cover the span.
5. Each replica writes a checkpoint, and then deletes its files. The leader deletes the archive's, once every replica has that checkpoint and no backup needs them.

Each step can be cut short and repeated by any leader. No segment is rewritten, and expired ones stay on the shard's list, so that indexes and counts keep their meaning.

## Choices

| Question | Chosen | Not taken |
| --- | --- | --- |
| How a shard knows that no subject was passed over | It counts. The entries up to a number are the first of each subject, so the beginnings cover them just if their positions add up to that number. | An index of each subject's oldest entry costs every step a write. Trusting the leader makes one bug in a loop fatal. |
| Where the state comes from | A replay, to the very last expired entry | The holder's newest snapshot needs no reading, but may be wrong, and would also stand for young entries that a mended `apply` should read again. Keeping one snapshot for each part of the period multiplies the live state. |
| How a sleeper gets one | As a reader builds a state, on any host, in its bounded places | Waking it begins an epoch, which writes an entry, which has to expire in turn. |
| What the replay reads, if the span is only in the archive | The leader fetches each file once, and holds it in memory | A read for each subject and segment is about 5,000 calls a second at a terminal's peak, by estimate. |
| Whose period counts | The longest of each heard server's setting and one that an operator has confirmed in each shard's log | The leader's setting alone: one typing error deletes a shard's history. |
| What stops a drill or a restored site | The confirmation names its era | The site's id is not in a shard. |
| A segment from before format 7, or dated by a clock that was ahead | Any later seal dates it, and on a quiet shard a command does | Its entries' own times, which no monotonic clock vouches for. So an old site's history begins to go a period after its upgrade. |
| A tractor that uploads expired steps again | The beginning keeps the last position and hash of each tractor's epoch, so the verdict is exact | Holding expiry for the tractor lets a destroyed one stop its shard for good. "Too old to compare" leaves the question open for 50 bytes an epoch. |
| A commitment whose opening expires while it is open | It keeps its row after its settlement, as does any that took over half a period | Folding it would tell the caller who awaits it that it has expired. |
| Where a listing goes on | The beginning has the last ordinal that its entries open | Skipping to the next signpost loses up to 256 entries' commitments. |
| A remembered request id | Nothing expires before two days, which is as long as a shard remembers one | |
| A quiet shard | With a period, a leader seals whatever has waited a sixteenth of it | |

An entry so lasts between 1 and 1⅛ periods of the site's running time on the servers. The archive keeps it while a point of the continuous backup does, which is a day more.

## What holds it back

Each server reports why, for each shard that it leads: no confirmation, a server with no setting, a span that is not archived, a backup that is being taken, an open record of a loss, messages that are yet to be sent again,
a recheck of keys, a segment that cannot be read, or a subject whose state cannot be made. Retiring that subject frees its shard.
The archive also waits for a replica that is away, for each backup that lists the segment, for a listing that it cannot trust, and for another site's mark whose backups it cannot see.

## What the model showed

Its two parts have 345,000 and 2.2 million states, and 14 planted bugs. Three rules came from writing it.

- A replica that deletes its files before a checkpoint may be the only survivor of a power cut, with neither the floor nor the entries. An archive hides that, so the planted bug was found only once there was a case without one.
- For the same reason the archive goes by the lowest floor of all replicas, and not by the leader's.
- A cut of the continuous backup is under way before any point names it. So the newest point holds all that follows its floor, and not only what it lists.

## Wrong guesses

- **Expired history is just lost history.** Mostly it is, and the same paths pass over it. But after an abandonment, the keys of surviving commitments are claimed again from their journals, and a lost one is let go. An expired one's key would have run twice.
  Its row in the index of keys never expires, so a lookup for that purpose takes it to be used, and the shard goes on vetting each claim.
- **A feed's cursor is checked by reading its entry.** On a quiet shard every cursor stands on the floor, so the shard keeps that entry's hash.

## Where the bytes lingered

The first run on real processes left no segment, but its marker was still in each server's first log file. Whatever is reused or merged lazily keeps old bytes, on a quiet site for ever.

| File | Why | Chosen | Not taken |
| --- | --- | --- | --- |
| The Raft log | It is trimmed by size, and its files are used again | Generations: each purge begins new files, and the next trims up to there | No reuse at all doubles the log's writes. Trimming at once makes a server that was away for a moment take a copy. |
| Its two slots | A small batch leaves the end of a larger one | The first two batches of a generation blank the rest | |
| An entry log | Its front is freed a file at a time, and spares are written over | Zeros before the start and after the end, once no reader has the old start | A new file would change how offsets find files. |
| Pebble's tables | Deleted tails, snapshots and commitments wait for a merge | A manual merge of those two areas of each shard | Heads and sorted runs are most of the bytes, and have no event. |
| Standbys | A file is rewritten once it has tripled | Drop the records from before the last purge | Deleting the file slows the next restart. |
| A backup's parts | They hold the log | Nothing: they go in a day. For tests, that day shrinks with the period. | |

A quiet log has to be nudged: files change, and trims take effect, only with a flush. So it writes empty batches until it has none of an old generation.

## The seeded days

A reader that exports as it goes falls behind under faults. But only segments expire, so a *scribe* copies each as it reaches a simulated disk. A read that is refused as expired is answered from there,
by following the chain back from the hash that the site gave, and the checker needs only to excuse settled commitments. What the first days found:

- **A quiet shard never expired** what it had sealed before its upgrade, and said nothing (seed 49). The same went for a last seal by a clock that was ahead, and an open span that such a seal had dated.
- **A tractor ran a request twice** (seed 369), 15 s after the first, with a period of 4 s. It learns old ids from entries, so the least period of two days is needed, and is not mere caution. The days now hold expiry for the oldest request that a caller still repeats.
- **An entry went 88 ms early** by the true time (seed 298). Its leader had been frozen for 96 ms with both its clocks, so it dated the seal early. No rule can see that, and the days allow for a server's longest freeze.

| Planted by hand | Caught by |
| --- | --- |
| A cut past a subject that has no beginning | Seed 49: its journal cannot be read |
| The leader skips a subject, and the shard is sound | The shard refuses the floor, and says why |
| A beginning has the state of the one before | Seed 40: it differs from a replay |
| Replicas keep their files | Seed 49 |
| Servers get half the period | `TestADayNoticesHistoryThatExpiresEarly`, for good |
| The archive's sweep ignores backups | No day at first, since they read only the newest. Now seeds 265, 335 and 396. |
| The wall clock alone decides | None of three days. `TestNothingExpiresEarly` |
| A beginning's last ordinal is one short | None of four days. `TestAListingGoesOnFromABeginningInTheMiddleOfItsOpenings` |
| A commitment folds though its opening has expired | Nothing at first. Now `TestACommitmentWhoseOpeningExpiresDuringItsCallShowsItsSettlement` |
| An old spool's expired steps count as unsaved | None of three days. `TestAnOldSpoolIsToldWhichOfItsExpiredStepsWereSaved` is meant for it, and was not run against it. |

After the mending, the 78 days with expiry among seeds 1 to 400 passed, and the 99 among 401 to 1,000. One in six days has it, and costs about 70% more for that.

## Bugs beside it

- **A new site with an archive saved nothing for 20 s.** Its leaders waited to read the last cut, which needs the archive's mark, which the first of them makes. It showed in the log of a failed test.
- **A backup lost its race with a cut**, and was refused. Leaders hear of one up to half a second late, so it now waits 2 s before it begins.
- **A site with only backups by hand was taken to be gone.** A restored copy could then have deleted its later segments. Now only a continuous backup speaks for another site's mark.
- **`Kind.Load` trusted another build's snapshot** once the first entry had expired, and failed if it could not read it. It now replays from the beginning.
- **`Await` on a tractor said `expired`** of a saved step, which of a request means that it never ran.

## The seed that seemed to hang

`TestStatesSurviveExpiryUnderLoadAndFaults/2` once had not ended after 5 minutes under the race detector. Repeated at that commit under schedule 1, on a busy machine, it passed after 493 s and 4.1 million switches,
and its fake time rose throughout. It has five servers, an archive and a continuous backup, and sat through those 20 s. That does not rule out a livelock under another schedule, but none was seen.
All the seeds are costly for one reason: 100 s of a whole site with segments of 4 KiB. No part stands out in the 20 s of seed 1: sealing and checkpoints take 17%, Raft's loop 8%, copying for the flushes of a disk in memory 7%, and applying 7%.
The race detector multiplies that by ten, so it now gets two seeds of the eight.

## Figures

[Performance](../docs/reference/performance.md#expiry) has them, with their commands. With expiry off, no budget in `test/cost` rose.

**The long run** passed: an hour with a period of 4 minutes, 356,980 entries and 32,394 commitments, under kills, wiped disks, freezes, whole-site kills and a failing store. Disks and archive were level from the first minutes.
Every state matched the export, a key of the first minute was refused, two commitments stayed open throughout, a tractor came back, and the marker was in no file or object. The site was then restored from its oldest backup.
That build did not yet seal from memory, so half an hour with a period of 2 minutes was run on one that did, and passed. The object store's own files were not searched.

**Expiry goes six to eight times as fast as a terminal's peak**, for about 1.2 cores. Over a cycle the other steps' p99 was within its noise, in memory. While a span expires it is 1.5 to 3 times as high on a disk,
and a site that confirms a large backlog has that until it has caught up. The slow steps bunch in the replays, and worst just after a floor, when replicas write a checkpoint and delete files.
A rest between spans would only spread the same stalls, and a fixed one could let a busy site fall behind, so there is none. Find which part of that moment stalls saves.

## Every pair

| Beside | Test, or why none |
| --- | --- |
| A failover, an old or empty disk | The seeded days, `expiry.TestStatesSurviveExpiryUnderLoadAndFaults`, `expiry.TestNoOldOrEmptyDiskBringsExpiredEntriesBack` |
| A move or drain | The seeded days, `expiry.TestASubjectMovesAndItsServerDrainsWithOnlyABeginning` |
| A tractor, a dock, a takeover | The seeded days, `edge/expiry_test.go`, and a real one in the long run |
| A restore, a drill | `expiry.TestTheArchiveLosesWhatHasExpiredThoughItComesBack`, `expiry.TestABackupByHandKeepsWhatItNeeds`, `expiry.TestADrillDeletesNothingOfTheLiveSites`, and the long run. The days restore what has expired, with expiry stopped. |
| An abandonment | `expiry/losses_test.go`, `expiry.TestTheArchiveKeepsWhatAnAbsentServerWouldNeedAsTheOnlySurvivor`, and the days likewise |
| Retiring | The seeded days, `expiry.TestARetiredSubjectsStateGoesWithItsLastEntry` |
| A parked or hung handler, a full inbox | `expiry.TestParkedAndWaitingMessagesOutlastTheirEntries`, `expiry.TestAHungHandlerHoldsNothingBack` |
| Another site | The seeded days that have two. The search for messages from before format 4 passes over an expired journal, and no test has that. |
| An unfinished upgrade | The seeded days, `shard.TestASegmentOfVersionSixIsDatedByALaterSeal` |
| Sealed and archived history | All of it, and `expiry.TestALostSegmentHoldsOnlyItsShardUntilACopyIsPutBack` |
| TypeScript | `conformance.TestAStateOutlastsItsEntries`, with a real child |
| A new build | `expiry/deploys_test.go`, `expiry.TestABuildThatCannotReadABeginningNeverStartsItsSubjectEmpty`, `expiry.TestInADeployOnlyTheBuildsThatCanReadABeginningAreGivenItsSubject`, `expiry.TestALoadPassesOverASnapshotForTheBeginning` |
| Questions, stops, labels, mending | The seeded days |
| The console | `test.TestConsoleSaysWhereAJournalBegins`, in a browser |

## What remains

**A segment that is lost for good holds its shard for good**, and the status says so. `expiry.TestHistoryExpiresPastASegmentThatIsLostForGood` is expected to fail. Every way past it breaks a rule. Its subjects cannot be replayed, so no beginning can be compared with a replay.
Nor can one stand at the segment's end, since an entry has only its own hash. The soundest design found needs an operator's word and a new format:

1. Save an *anchor* for every subject of the shard: its position, hash, last ordinal and state, from an ordinary load.
2. A period later, take one span from the floor to the first segment past the last anchor. Read only the segments since the word, and replay from the anchors.
3. The shard's count then holds as it does now. What a tractor's older epochs saved in the lost segment stays unknown.

Model that first. The lesser things:

- Cards, and the rows of commitments that never fold, keep their payloads for good. So do rejected steps. `docs/personal-data.md` lists what stays.
- The backups of a site that a restore replaced hold their segments until someone deletes them, since that site may still run.
- An expired segment keeps its row in the shard's list: about 3 MB a day on disk at a terminal's peak, and three times that in memory.
- The p99 while a span expires, as above.
- A purge's merge has been timed only on a small live state.
- No metric or alert says that expiry is held back. Only the status does.
