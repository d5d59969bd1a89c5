# A listing by age never answered once its entries were archived

**Found** by a model's test run on real processes. With 20,100 commitments and a store at 20 ms, every try timed out.

**Cause.** It read each commitment's opening entry, and a page that outlasted its 3 s was thrown away.

**Fix.** From format 4 a commitment's row has that time. For older rows, a page ends after 1.5 s and keeps its work.

**Cost.** 11 bytes in each row. Older rows still need their entries.

**Left.** Since format 5 a fulfilled commitment has no row, so one whose entries were dropped is only in the archive. A listing that needs it fails while that is down.
To list it would take a row for every commitment again. To leave it out would break the promise that a listing has each match or fails. Neither was built.

**Tests.** `archiver.TestCommitmentsAreListedByAgeWithNoArchive` asks for such a commitment, and is expected to fail.
