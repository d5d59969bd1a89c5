# A second takeover could say that a linked tractor had stopped

**Found by** a model's test run on real processes, which checked [the first fix](stopped-was-believed-of-a-linked-tractor.md).

**How it showed.** A linked tractor in a slow call was taken over, and then again with `--stopped`. A server started the next action beside the tractor's.

**Cause.** The guard applied while the tractor held its subject, or thought so. It no longer does once it has heard of the first takeover.

**Fix.** The guard also applies while the subject's actions wait for an earlier host.

**What failed.** The first test had a release, but no call under way. Such a tractor gives up its lease at once, so the word was rightly accepted.

**Cost.** While a replacement of a dead tractor is linked and does not hold the subject, nobody can vouch for the dead one. Switch it off first.

**Test.** `edge.TestNorCanASecondTakeoverVouchForATractorThatIsHeard` failed without the fix.
