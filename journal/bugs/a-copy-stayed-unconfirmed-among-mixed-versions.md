# A copy stayed unconfirmed among mixed versions

**Found by** a model's test run on real processes, which checked [an earlier fix](a-wrong-leader-and-its-copy-sealed-keys-away.md). No release had it.

**How it showed.** With a leader of version 6 and one replica of version 5, a copy was still no voice after a minute.

**Cause.** The slice that ends a copy's lap covers whole generations of keys, and its digest has a format that version 5 never gives. So no lap was unanimous.

**Fix.** Such a digest also carries the sum that version 5 should give. A replica that gives that sum leaves the slice unanimous, but is no voice in it.

**Cost.** A copy that is confirmed beside version 5 was compared with that replica only on the keys that the leader has, as in version 5.

**Tests.** `consistency.TestAnOlderReleaseConfirmsACopyByWhatItDigests` failed without the fix. `consistency.TestAnOlderReleaseIsNoVoiceOnWhatItPassesOver` keeps the earlier guard.
