# A feed served an entry that a journal read refused

**Found by** a model's reading of the manual, and shown on real processes by changing one bit on a leader's tape, with a matching checksum.

**How it showed.** The feed gave `crane-15` for `crane-14`. By reading, so could the first entry of a page, a retry's receipt and a recall of request ids, and a folded commitment could be called unknown.

**Cause.** Only pages and loads checked the chain, and they took their first entry on trust. A fold checked only the entries that had its id in them.

**Fix.** All of them check each entry against the hash before it, by `Link.Follows`. They look that hash up only on this server, so no read waits for the archive on its account.
A feed keeps the hashes that it has passed, so most entries need no lookup. A leader that meets a broken entry has it compared at once. It is then outvoted, and a sound replica answers.

**Cost.** One more entry is read where the caller gave no hash. Feeds and folds hash every entry that they pass, and a server that serves a feed takes 8 MiB more. None was timed.

**Left.** If the entry before is not on this server, only the position is checked.

**Tests.** `node.TestAFeedGivesASoundReplicasEntryInPlaceOfABrokenOne`, `shard.TestAFoldedCommitmentWhoseOpeningChangedIsNotCalledUnknown`, and new cases in `shard.TestAnEntryThatChangedAfterItWasSavedIsNeitherReadNorReplayed`. Each failed without the fix.
