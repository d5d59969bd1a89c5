# One shard's lost history stopped every chosen key

**Found by** a model's test run on real processes, which checked [an earlier fix](an-abandonment-forgot-who-held-keys.md). No release had it.

**How it showed.** The survivor of an abandonment lacked one shard's segments. All 40 commitments with new keys stayed open, where version 5 held up only the 4 of that shard.

**Cause.** The lost entries kept every sweep from ending, so every shard vetted each key for good. That needs each shard's digests, and those were lost too.

**Fix.** A sweep passes over what it cannot read, once each of that shard's holders has failed to fetch some history that is not archived. The log records that it ended in part.
Keys are then still vetted, since a key's row may outlast its commitment's entries, but unreadable digests no longer hold them up. Each new leader sweeps again, in case the files were put back.

By reading, one old key that waited for the archive also held up the new keys of its round and the next. A shard now answers from its own disk whether a key may be used, and those that may have their own queue.

**Not chosen.** Passing over lost digests at once would spare the wait for the sweep. But it could grant a key whose commitment is still there to be read.

**Cost.** A key can be granted again if its claim was among the abandoned steps, its commitment's digests are lost, and its entries are lost or within 256 after a lost one. While history is lost, claims take up to a second longer.

**Left.** The claims of the shard that has lost its own digests still wait. A sweep could make those rows again only if no entries were lost, and a survivor mostly lacks both, since it fetches digests first.
Going on without them would repeat actions that are saved as done. That now takes [an operator's word](../one-record-of-a-loss.md#lost-files), which `archiver.TestNoClaimWaitsForKeysThatOnlyAbandonedServersHad` tests.

**Tests.** `archiver.TestOneShardsLostHistoryStopsNoOtherShardsKeys` failed without the fix. `replica.TestUsedKeysThatWaitForTheArchiveHoldUpNoNewOne`.
