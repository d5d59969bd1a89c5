# An upgraded tractor could not read its own state

**Found** by a model's test run on real processes. After its upgrade from version 4, a tractor refused every read of its state: "the journal was replaced as it was read".

**Cause.** A tractor encodes the site's entries again for its spool, and a release puts the fields that it lacks last. The read hashed those bytes, and did not end at the journal's hash.

**Fix.** The tail's last hash is taken from the tractor's head, which the site gave and each later step has checked. Both change under one lock, and the spool has its own checksums.
Keeping the site's bytes would not have mended the spools that exist, nor those that version 5 will write on a site of format 6.

**Cost.** None. The hashes inside such a tail still differ from the journal's, and only name how far a replay has come.

**Test.** `edge.TestATractorGivesItsOwnStateFromAnOlderReleasesSpool`.
