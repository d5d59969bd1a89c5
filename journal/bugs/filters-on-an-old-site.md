# A site of the first release ignored the filters

**Found by** a model's test run on real processes.

**How it showed.** Against a site that was not upgraded yet, `resolve-many --action crane` cancelled another target's commitments too. Listings gave everything.

**Cause.** gRPC ignores unknown fields, and the first release knows neither those filters nor how to say its version.

**Fix.** Before a listing with such a filter, the Go client makes a call that the first release lacks, and refuses if it is not there. The command lists through that client.

**Cost.** One more round trip for each such page. It reaches no shard.

**Test.** `TestWithTheFirstReleasesPrograms`, against that release's servers.

**Not taken.** Filtering again in the client cannot apply `opened_before`. A version in each page would also have refused versions 2 and 3, which know the filters.

**A wrong guess.** The first release was expected to say `Unimplemented`. It says `forbidden`, since the call is not in its table of roles. Only the test against its real servers showed that.

The client now refuses every server before version 4; see [tractors before version 4](../tractors-before-version-4.md).
