# A listing by age never answered once its entries were archived

**Found** by a model's test run on real processes. With 20,100 commitments and a store at 20 ms, every try timed out.

**Cause.** It read each commitment's opening entry, and a page that outlasted its 3 s was thrown away.

**Fix.** From format 4 a commitment's row has that time. For older rows, a page ends after 1.5 s and keeps its work.

**Cost.** 11 bytes in each row. Older rows still need their entries.

**Tests.** `archiver.TestCommitmentsAreListedByAgeWithNoArchive`.
