# A server's first status of another site called it down

**Found by** a model's test run on real processes. With `shards` other than 24, and not named under `sites`, the first `tessel status` through each fresh server exited 1, and called a sound site's founders silent. `host list` printed nothing.

**Cause.** A guest starts on first use, and guesses 24 shards. It is refused, and replaced by one with the site's number. The status had taken the first guest, and gave its empty view.

**Fix.** If the way into the site has another number of shards by the time of the answer, the status is asked again through that.

**Cost.** None. That first status still waits half a second for the first guest.

**Test.** `node.TestTheFirstStatusOfAnotherSiteIsRightThoughItsShardsWereNotNamed`.
