# Archived segments were read in turn

**How it showed.** The state of a retired subject with one entry in each of 750 segments took over 40 s, from an archive that answers in 30 ms. Each segment costs a footer, a page and a block.

**Fix.** A page of a journal says how many entries it wants. When its reader meets a segment that is not here, scouts follow the indexes and fetch from up to 32 segments side by side. The reader is unchanged, and finds what it needs in memory.
With 15 segments and an archive that answers in 400 ms, the read takes under 4 s.

**Not taken.** Fetching the next 32 segments of the list needs no index, but reads many that lack the subject, and an object whose sums are not known is read whole.
Scouting at the first far segment of every read would have each load of a failover look into some 20 roots, for a tail that is nearly always in the newest. So that one is read alone.

**Test.** `archiver.TestTheArchivedSegmentsOfARetiredStateAreReadSideBySide`, which was expected to fail.
