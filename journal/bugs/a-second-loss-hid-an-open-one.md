# A second loss hid an open one

**Found by** losing a site twice before its upgrade was finished.

**How it showed.** `tessel loss show` gave only the second loss's time. An operator would have asked for no key of the first, and closed both.

**Cause.** An unfinished site has no row for the record, and made it from its last restore and its last abandonment.

**Fix.** It reads all the marks since the last closing. Earlier restores have their times on record. An earlier abandonment has none, so it counts from the last loss that was closed, or from the beginning.

**Cost.** After two such abandonments the operator is asked for more keys than are needed.

**Test.** `TestASecondLossCoversAFirstThatIsOpen`.

**Not taken.** A mark for an abandonment's start. The leader writes the marks, and only the machine knows that time.
