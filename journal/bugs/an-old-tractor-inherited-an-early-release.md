# An old tractor could inherit an early release

**Found** by reading. A server releases a keyed commitment early and crashes, and the subject's tractor, which still runs version 6, takes the subject up.
If the key is then denied, version 6 settles the commitment as never started. Its own rules refuse that for a commitment with a release, so the inbox stops until someone takes the subject over.

**Cause.** An old tractor is kept from work that has a field which it lacks. An early release has no new field: it is a new combination of two old ones.

**Fix.** The same question now also finds that combination. The subject stays on a server until the grant or the settlement is recorded, which usually takes under a second.

| Option | Why not |
| --- | --- |
| No early release for a subject that has ever had a tractor | A subject can be given its first tractor at any time. |
| A new field on the release | Every keyed commitment would carry it for the sake of one upgrade. |

**Cost.** One comparison for each open commitment, when an old tractor asks for its subject.

**Test.** `shard.TestATractorOfVersionSixIsNotGivenAReleaseThatAwaitsItsKey`, which fails without the fix. No real tractor of version 6 was tried.
