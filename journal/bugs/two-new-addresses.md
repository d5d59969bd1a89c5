# Two new addresses kept a site down

**Found by** a model's test run on real processes.

**How it showed.** Two later servers of three came back from a power cut at new addresses. No shard got a leader, though the third heard both.

**Cause.** Their addresses came only from the map, which only a control group with a leader can change.

**Fix.** A later server that is heard is dialled, and relayed to, at the address that it advertises. That ends with its silence, so a clone keeps nothing by it.

**Cost.** None.

**Test.** `node.TestLaterServersThatReturnAtNewAddressesFindEachOther`.
