# Expiry

Nothing was ever deleted, and at its peak a terminal writes 780 GB a day. This is the first feature that destroys data on purpose, so `spec/expiry.pml` came before the code.
The inner parts are built and tested, but **no setting reaches them yet**: only `node.Config.KeepHistory` does. [What remains](#what-remains) is at the end.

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
| A segment from before format 7, or dated by a clock that was ahead | Any later seal dates it | Its entries' own times, which no monotonic clock vouches for. So an old site's history begins to go a period after its upgrade. |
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

## Every pair

| Beside | Test, or why none |
| --- | --- |
| A failover, an old or empty disk | `expiry.TestStatesSurviveExpiryUnderLoadAndFaults`, `expiry.TestNoOldOrEmptyDiskBringsExpiredEntriesBack` |
| A tractor, a dock, a takeover | `edge.TestATractorComesBackAfterItsEntriesHaveExpired`, `edge.TestAnOldSpoolIsToldWhichOfItsExpiredStepsWereSaved` |
| A restore, a drill | `expiry.TestTheArchiveLosesWhatHasExpiredThoughItComesBack`, `expiry.TestABackupByHandKeepsWhatItNeeds`, `expiry.TestADrillDeletesNothingOfTheLiveSites` |
| An abandonment | `expiry/losses_test.go`, `expiry.TestTheArchiveKeepsWhatAnAbsentServerWouldNeedAsTheOnlySurvivor` |
| Retiring | `expiry.TestARetiredSubjectsStateGoesWithItsLastEntry` |
| A new build | `expiry.TestABuildThatCannotReadABeginningNeverStartsItsSubjectEmpty`, `expiry.TestInADeployOnlyTheBuildsThatCanReadABeginningAreGivenItsSubject` |
| An unfinished upgrade | Nothing is dated or reported before format 7. `shard.TestASegmentOfVersionSixIsDatedByALaterSeal` |
| A move or drain, a parked or hung handler, a full inbox, another site, a real TypeScript child | Not yet tried |

## What remains

The commit "Add the setting that turns expiry on" has `keep_history`, `tessel history show`, `expire` and `keep`, the status's warnings, `docs/expiry.md` and a test on real processes.
"Hold back the setting that turns expiry on" reverts it. Begin by reverting that, and publish it only after these:

1. The seeded days with expiry on. Their checker reads whole journals, so it must keep what it has read before that goes.
2. The pairs above that are not yet tried, and the console's journal in a browser.
3. An hour of the test on real processes (`-tags long -expiry-run 1h`). It has passed once, for 45 s with a period of 10 s, five kills and SeaweedFS, and ended with no segment on any disk or in the archive.
   The three disks grew to 248 MiB for 43 MiB of events meanwhile, probably as logs. Nobody has seen that level off.
4. Figures: what expiry does to the other subjects' p99, and whether it keeps up with a terminal's peak. With it off, no budget in `test/cost` had to be raised.
5. A line in the changelog, and tests of the setting's refusals and of `history keep`.

These are known to be wrong or wanting:

- An expired value stays in a log's file until that is dropped or written over: the test on real processes found it in each server's first. It may also linger in Pebble's tables, a standby, or a backup's parts.
- The last point before an abandonment, and the backups of a site that a restore replaced, hold their segments until someone deletes them. Nothing deletes the objects of a lost history that no backup names.
- A segment that is lost for good holds its shard for good.
- If a subject's newest snapshot is unusable, `Kind.Load` cannot fetch its beginning instead, and fails as `expired`.
- The search for keys in journals from before format 4 (`replica/search.go`) stalls at an expired entry. A tractor that awaits a verdict or a witness's word at an expired position is untried.
- An expired segment keeps its row in the shard's list.
- Taking the setting off every server leaves the confirmation, so putting it back needs no new one.
