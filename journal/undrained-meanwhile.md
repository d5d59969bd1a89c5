# A drain was called off on the word of a server that had missed it

**Found by** a model's reading, and shown on real processes.

**How it showed.** One server was down when a drain began, and then was the only one that the command could reach. `tessel server drain` said `s2 was undrained meanwhile` and exited 1. The drain went on.

**Cause.** A status needs no leader, so it comes from whatever map its server has. The command took each one for newer than the last. By reading, a map from an earlier drain could likewise have said that it was done.

**Fix.** A status gives its map's version, and the answer to a decision gives the version that has it. The command passes over older ones. If it gets no other for `--timeout`, it exits as unavailable and says that the decision stands.

**Cost.** Two fields in the status.

**Test.** `test.TestADrainIsNotCalledOffOnTheWordOfAServerThatMissedIt`.
