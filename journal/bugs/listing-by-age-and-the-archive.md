# A listing by age never answered once its entries were archived

**Found** by a model's test run on real processes. With 20,100 commitments and a store at 20 ms, every try timed out.

**Cause.** It read each commitment's opening entry, and a page that outlasted its 3 s was thrown away.

**Fix.** From format 4 a commitment's row has that time. For older rows, a page ends after 1.5 s and keeps its work.

**Cost.** 11 bytes in each row. Older rows still need their entries.

**Left.** Since format 5 a fulfilled commitment has no row, so one whose entries were dropped is only in the archive. A listing that needs it fails while that is down.
Both ways out were tried in memory, and reverted:

| Commit | Result | Why not |
| --- | --- | --- |
| "Try leaving what the archive has out of a listing by age" | The listing ends with no error, and has 0 of 1 matches. | It is a wrong answer. A flag for a partial page would not help a client that does not know the flag. |
| "Try keeping a row for each fulfilled commitment" | The test passes. | It undoes [folding](../commitments-fold.md), so live state grows with a site's age. What version 5 has folded would still need the archive. |

A match that is only in the archive cannot be given without it, so the listing must fail unless servers keep every commitment. Version 4 did.

**Tests.** `archiver.TestCommitmentsAreListedByAgeWithNoArchive` asks for such a commitment, and is expected to fail.
