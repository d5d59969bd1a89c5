# A tractor could not reach its beginning

**Found** by reading. A tractor that had been idle for a period, and was then given a build that passes over its snapshot, refused every request as `unavailable`, for good. In TypeScript any change to the text of an `apply` does that.

**Cause.** It asks the site for a snapshot before its own. If the beginning is not before that, the shard answers `expired`, so that a tractor of version 6 does not ask for ever.
A server has no snapshot that old, since the beginning replaces them. A spool keeps its own.

**Fix.** The tractor then asks for the beginning itself, and takes it if it is on its own chain. After a takeover that it has yet to hear of, it may not be.
The shard could not simply give it, since a load does not say its asker's version.

**Cost.** One more query, in that load.

**Test.** `edge.TestATractorsNewBuildGoesOnFromABeginningThatIsPastItsOwnSnapshot`.
