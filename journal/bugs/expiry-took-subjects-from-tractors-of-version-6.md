# Expiry took subjects from tractors of version 6

**Found** with the released program as a tractor. Once its subject had a beginning, it could not have it back after a dock: `its code has no event ""`. The manual said that such tractors may follow at any pace.

**Cause.** A beginning's version is listed among a subject's events, with no name. Version 6 takes that for an event that it lacks.

| Option | Why, or why not |
| --- | --- |
| Hide that form from it | A Go kind would then work. A TypeScript one reads no snapshot of another build, so it would take the subject and stop it. |
| Hold expiry for every tractor that ever ran version 6 | A scrapped one would stop its shard for good. |
| **Hold it while one is linked or holds its subject** | The status names it. One that was docked and off meanwhile is not given the subject, and `describe` says that it needs version 7. |

**Cost.** A site expires nothing in those shards until it has upgraded its tractors.

**Test.** `release.TestTheLastReleaseOnAFinishedSite/its_tractor_holds_expiry_back`.
