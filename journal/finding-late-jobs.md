# Finding late jobs

## The problem

A vessel's discharge was built as a new user would. With 3,632 of its jobs late, `commitment list --overdue` named 16. The rest waited for a tractor or a message,
and so owed nothing. One hung for good while the status said that all was well, and `retire --idle` offered to end it. Nothing listed what one crane still had to do, short of reading every unsettled commitment.

## Where labels live

| Option | For | Against |
| --- | --- | --- |
| In the subject's row | No further read | Every step of a labelled subject writes them again, and a long row leaves the cache of heads. |
| Derived from the state, by a function of the kind | They cannot drift from it. | The shard runs no user code, and a new build would have to visit every subject. |
| In the host's view, as timers are | A host can refuse the 17th label by itself. | Each load of a labelled subject reads one more row, in the middle of a failover. |
| **A row of their own, which no host holds** | A step that has none reads and writes nothing more. Loads are as they were. | Only the shard can refuse the 17th. |

That refusal takes the path that a refused retirement does: the step is decided again, and only its handler fails. A tractor cannot ask, so its base brings the row, and its mirror applies the same rule.
The shard gives a tractor's step twice the room, since one that was upgraded with no link has a checkpoint without the row, and its steps must not be rejected for that.

A step changes single labels. Replacing the whole set would have needed no state at all, but each handler would then have to repeat the others' labels.

## The indexes

"Late jobs of this vessel" is the question. With one index by label and one by due time, it costs the smaller of all the vessel's jobs and all late jobs, and on a bad day both are large.
So a subject with a due time is listed by that under each of its labels, and once under none. A change of the due time then writes 2 × (labels + 1) + 1 rows, which is 7 with two labels.
One index for both, ordered by due time with "none" last, would save a row for each label. But a listing by label would miss or repeat each job that went on between two pages.

Several labels are joined by leapfrog: an index that lacks a place says where to seek next. `TestAListingReadsAsManyRowsInAShardTenTimesAsLarge` counts the rows.
A page token is a place, which means the same on every shard of every site, so all sites merge into one order.

Lateness is judged when it is read. A row that an alarm wrote would make counting cheap, but would cost a write for each job that is late, just when the site is behind. The status counts up to 10,000 in each shard.

Only unsettled commitments are indexed by destination. A fulfilled one leaves no row, and an index would have given each a row for good. So a destination with no state means the unsettled ones.
Their rows are written back at moments that differ between replicas, so "the batch's format" cannot decide whether to write the index. It goes by the newest format that the shard has applied, and the first batch of format 7 fills it.

## Stuck work

Work with no deadline had no row in the console while its crane answered 429. The filter `waiting` reads all that is unsettled. An index of what waits would be written and removed for each commitment that waits a moment, which is most of them under load. The console rests for 20 times as long as the search took.

## Measured

Ten times the subjects made the indexed listings at most 2.5 times as slow, and one with no index 16 to 24 times. The figures are in [Performance](../docs/reference/performance.md#listings).

- **The first run on two million failed**, with a listing that never answered. A page passed up to 10,000 commitments, and read a head for each, while the Go client gives a first try one second.
  A page now passes fewer subjects, and reads a head only for what it lists. That run did not say which listing it was, so the cause is inferred: three runs since have passed.
- **Deleted rows were the other suspect.** With every due time cleared, a listing of the late takes 2 ms at either size, and 67 ms at worst.
- **A step that sets a due time costs 2.6 to 2.8 times a plain one on the small site, and 3.7 to 4.1 times on the large.** It reads one more row, and writes up to seven. [It has since been profiled](cost-of-a-due-time.md).
- **With a site out of reach, each page of `--all-sites` takes 5 s**: the server waits 3 s for it, and the Go client cuts its first tries short.

Labels and due times took none of the freight example's timers away. Each of those acts, and a due time wakes nobody. [Questions](questions.md) did.

## What to do first

1. [A due time](cost-of-a-due-time.md) still costs a step six rows of indexes.
2. Settled work has no index by destination, and stuck work none at all, so the console reads all that is unsettled to find the worst.

## Every pair

| Beside | Test, or why none applies |
| --- | --- |
| A failover; a restore; another site | `node.TestLateSubjectsOfAllSitesAreListedWorstFirstAndAnUnreachedSiteIsNamed`, and the seeded days, which compare each subject's labels with its journal, and the listings with those |
| A move or drain; an abandonment; sealed and archived history | The seeded days. No host holds labels, and no listing reads a journal. |
| An offline tractor, a dock and a takeover | `edge.TestATractorLabelsItsSubjectOfflineWithinTheSameBound`, and the seeded days |
| Retiring | `shard.TestASubjectThatIsDueIsLateAndIsNotIdle`, `shard.TestListingsByLabelsAndDueTimesMatchAModel` |
| A parked or hung handler | `node.TestOneLabelTooManyRefusesOnlyItsOwnDecision`. A handler that fails or hangs decides nothing. |
| A full inbox | Nothing is put in an inbox. |
| An unfinished upgrade | `node.TestLabelsAndMendingWaitForTheFinishOfAnUpgrade`, `shard.TestWorkFromBeforeTheUpgradeIsListedByItsDestination` |
| TypeScript | `conformance.TestAKindConforms`, on a server, a worker and a tractor |
