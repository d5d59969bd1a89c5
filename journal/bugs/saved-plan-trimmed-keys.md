# resolve-many refused its own saved plan

**Found by** a model that tried to break an earlier fix, on real processes.

**How it showed.** A key that ends in a space was saved by the dry run, trimmed when the file was read, and then refused as another key.

**Cause.** Every cell is trimmed, since people's files have stray spaces.

**Fix.** The untrimmed cell counts if it is the commitment's key.

**Cost.** None. A row with only such a key must also give the subject and id.

**Test.** `TestASavedPlanKeepsAKeysWhiteSpace`.

A later test run found the same for a subject whose name ends in a space. The untrimmed name is now looked up first: `TestASavedPlanKeepsTheWhiteSpaceOfASubjectsName`.
