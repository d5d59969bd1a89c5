# A restored slice had another capacity than a replayed one

**Found by** a reading of the code. It was left as a documented limit.

**How it showed.** Capacity decides whether an append moves a slice. A pointer into it that a later event takes was left behind after a restore and not after a replay, or the other way round.

**Cause.** Capacity was kept only for slices that shared memory at the time of the snapshot. An empty slice's sharing, and room that reached into a neighbour, were not seen at all.

**Fix.** A restore cuts every slice to its length, and a patch gives back any room that it had. A state in which an append would write over a neighbour gets no snapshot.

**Cost.** In a bad case, a map of 2,000 entries that each have a slice with room to spare, the snapshot grew from 147 to 226 KB, and took 14 ms where it took 3.6 (the best of 30, on a busy machine).
Such a state reaches the limit of 16 MiB sooner.

**Test.** `TestASnapshotChangesNoAnswer`.

**Not taken.** Keeping capacity only where the state's type could alias the slice spares little, since two `[]string` fields are enough. What lies past a slice's length is still not kept.
