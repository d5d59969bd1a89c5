# A restarted tractor blamed an upgrade that never was

**Found** by a model's check of recorded requests, on real processes. A tractor that had restarted, and had no word from its shard yet, refused to read a state for good, "until the site's upgrade is finished".

**Cause.** A format that was not heard yet and format 4 were both zero.

**Fix.** The tractor notes whether it has heard, and answers `unavailable` until then. It costs nothing.

**Test.** `edge.TestATractorThatHasYetToHearItsSitesFormatBlamesNoUpgrade`.
