# A server took itself for a second copy

**Found** by the black-box check, and shown by a model on real processes: one server was frozen, one restarted, and the third came back empty. When the first woke, the third restarted itself as a copy.

**Cause.** A lifetime must name the one that each server knew last. It named only the latest that others told it of, and eight that held its lock, and it spoke as soon as any one server knew any.

**Fix.** The others' ledgers now [outlast their restarts](a-restarted-witness-forgot-a-clone.md). That alone would have made false alarms commoner, since a server that was off now returns with old knowledge.
So a lifetime also names the last 64 in its own ledger, and those that it hears were replaced. It waits to hear every server, or for 100 ms.

**Cost.** A start takes 100 ms longer while a server is away. A server's presence grows by up to 2.5 KB.

**Test.** `node.TestNoServerIsTakenForASecondCopyWhenThereIsNone`. Its three cases failed without the fix.

**What is left.** The order cannot be known if the server's disk and all that it hears have forgotten a lifetime which an absent server knows. It then restarts once, which is the safe answer.
