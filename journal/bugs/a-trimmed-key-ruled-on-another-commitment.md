# A row's key was trimmed, and named another commitment

**Found** by a model's test run on real processes. A row for the quoted key `"K-4471 "` cancelled the commitment under `K-4471`.

**Cause.** A subject was looked up as written and then trimmed, but a key only trimmed.

**Fix.** A key is looked up as written first.

**Cost.** A second lookup for a key with stray spaces.

**Test.** `cli.TestARowsKeyIsLookedUpAsItIsWrittenFirst`.
