# Vetting keys after an abandonment took a site down

**Found** by a model's test run on real processes. With 100,000 earlier keys and 500 new ones a second, an eighth of the site's peak, 13 of 20 plain appends failed or took over 4 s.
An upgrade was enough, on a site that version 5 had once abandoned. [The fix that claims keys again](an-abandonment-forgot-who-held-keys.md) brought it, and had not been timed.

**Cause.** For each new key, its shard asked all 24 shards for a listing, and all 24 leaders read every commitment at once. The overload caused elections, and each of those began the work again.

**Fix.** A shard gathers its new keys for 250 ms, and asks each shard once which of them it has used. Only those are listed.
A server does two such rounds and one page of a sweep at a time, and rests for as long as each took.

**Cost.** The sweep takes several times as long: with that load none had ended after 70 s. While a leader runs version 5, each key is still listed, two at a time, so claims may queue.

**Test.** `replica.TestAForcedShardAsksAboutNewKeysTogether`, which was written for the new code. On real processes the case failed before the fix, and had no append over 0.6 s after it.
