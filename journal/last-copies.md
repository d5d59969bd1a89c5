# A reading of sealed history for last copies

A reader who wrote none of it went through sealing, repair, the archiver and backups, and asked where the last copy of an entry could go.
Each fault has a test that failed before its fix.

| Fault | Fix |
| --- | --- |
| With an archive, a removal completed while the new replica had no segment at all, even with no limit on local history. Replacing three servers in turn could leave history only in the archive. | A replica lets former holders go only when it has all that is within its limit. |
| A restore from a file wrote every segment again. A drill that shared the live archive could spoil objects that were the site's last copies. | `Segments.Put` leaves a sound object alone, for every caller. |
| A replica that took a copy, and could not fetch the segment that replaced its tape, deleted the tape. | It makes that segment from its own entries. |
| A single backup trusted the log's count of archived segments, so it succeeded with objects missing. | It lists them, uploads what is missing, and is refused if there is no copy. |
| An archive that was emptied was not listed again for up to an hour, while continuous backups counted on it. | The 5 s probe asks for a real object, and a miss brings the listing forward. |
| In a folder, an object whose writer died between rename and flush passed the next leader's check, and a power cut then took it. | A check flushes the folder. |
| An upload of a known request looked up its receipt. In another subject's journal that escaped `blind`, so replicas differed in the rejected steps. In its own, the excerpt that it asked for had only hashes, and could never give the receipt. It takes a faulty writer: a run that is not a tractor's, and for the first a wrong digest. | That verdict does without the receipt. |

`TestWithNoLimitNothingIsDropped` failed 12 of 60 runs before these changes, since it listed a follower's files before the follower had made them. It now waits for them.

## Read, and no fault found

Freeing a tape against a crash, installing a segment's file, keeping tails before a drop, the other uses of old entries in `Apply`, gaps in journals and feeds,
pruning with two sites or a restored site in one archive, and credentials in addresses and errors.

## Left as it is

- A replica whose tape has only part of an unfetchable segment still gives that part up for a copy.
- A restore from the site's own archive does not look for its segments. The restored site's first listing reports any that are missing.
- By reading only: if the clock goes back by more than a series' age, the older series may prune the parts of a newer one that has no point yet. The audit then begins anew.
