# An outvoted replica forgot it

**Found** by a model's reading of the code, in a search for safety facts that a restart loses.

**How it showed.** A replica that differs from the other two drains, and gives up its store once it can be spared. If it restarted before then, it took work again and the status was silent, until the comparison came round.

**Cause and fix.** The finding was in memory. It is now the file `outvoted`, which goes when the store is set aside.

**Cost.** None in normal running. A crash between those two steps costs a second rebuild.

**Test.** `node.TestAReplicaThatWasOutvotedRemembersThatAfterARestart`, which failed without the fix.
