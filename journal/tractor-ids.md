# A day's request ids on a tractor

## Problem

The shard never refuses a tractor's step for its id, since that would reject every step after it. So only the tractor can stop a repeat, and it
forgot an id after 15 minutes. A test sent one again after 20: **the second run was saved**, and the journal had the event twice. The caller on board
got the new position, while a server gave the first. Ids that a server had handled before an undock, or that predated a new disk, went the same way.

At ten steps a second a day has 864,000 ids. With their replies that is about 130 MB in memory.

## Options

These were compared on paper. Only the last was built.

| Option | Why not |
| --- | --- |
| Ask the site about every id | It adds a round trip to each request, and an offline tractor could then run none. |
| A Bloom filter in memory | 3 MB for one false match in a million, which would refuse a new request for as long as the tractor is offline. |
| Sorted fingerprints in memory | 7 MB at ten a second, and no bound at a higher rate. |
| Whole rows on the disk | It would give old results offline too. But each row would have to be withdrawn by a rejection or a restore, and a missed one is a wrong answer. |
| Fingerprints on the disk, and the site's word on each match | Chosen. A stale mark costs a question, so nothing is ever withdrawn. A day takes 14 MB of disk and 27 KB of memory. |

The price is that an offline tractor refuses a retry of an older id, where it could have answered. The refusal is retryable, and true.

## Decisions

- **The site's "never heard of it" counts only up to what is synced.** If a newer id has left the memory, the attempt is refused until the upload has passed it.
- **Memory goes by size, not age.** The old bound was 15 minutes and 16 MiB, and each checkpoint copied it all. After 40,000 ids in 20 s, `tessel edge` peaked at 62 MiB, and now at 47.
  In return, a tractor that is offline and makes over about 11 ids a second has the first results of less than 15 minutes.
- **Older ids are learnt after the subject is taken up.** Reading a day's journal first would stretch the pause of an undock without bound. Until it is
  done, every id is doubted.
- **A rejected request hid its lane's earlier one,** which could then run again. That was found while listing what the memory cannot vouch for, and is doubted too.

## After a restore

The same memory outlived a restore, and gave `SAVED` with positions that the restored journal lacks. Dropping it on hearing of the restore would
let a request from the backup run again on the doomed chain. Ending the chain at once would report as rejected a step that the backup has, if its acknowledgement was lost.
So the tractor only stops answering from its own disk, and notes that in the spool. Its next base replaces the results.

A rejection does not say in a field that a restore caused it, so any lost chain has the same effect. A tractor that was taken over, and is
offline again, therefore refuses a retry that it used to answer.

Until it has reached the restored site, a tractor cannot know.

## Evidence

The tests in `internal/edge/ids_test.go`, and the two on a lost history, failed before the change. Ordinary simulations never fill the memory of ids,
so it was cut to 1 KiB for one trial, and a base to 300 bytes. 200 seeded days and one run of the black-box check then broke no promise.
