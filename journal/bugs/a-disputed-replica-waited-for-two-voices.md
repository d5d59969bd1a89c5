# A disputed replica waited for two voices that could not come

**Found by** a model's reading of the code. It was not shown on real processes.

**How it showed.** A server was away when the others decided its dispute, and fell too far behind to compare again. One of those then took a copy. The server refused every copy, for good.

**Cause.** It waited to hear two voices agree. But a copy becomes a voice only by agreeing with both others.

**Fix.** A digest says when its replica was last one of two voices that agreed. If that was after the dispute began, one voice will do. The index is saved once it has stood for two slices.

**Cost.** A small write for each shard that goes down to one voice.

**Left.** If that voice runs version 5, or restarts before it has saved the index, the server's folder must still be emptied.
The digests are then just those of a wrong rival that never heard of the dispute, and of its copy. To take that copy would discard the only sound replica, so I see no fix.
`consistency.TestADisputedReplicaTakesACopyThoughTheVoiceThatIsLeftRunsVersion5` is expected to fail.

**Tests.** `consistency.TestADisputedReplicaTakesACopyThoughOneOfThoseThatDecidedWasCopiedSince` failed without the fix.
