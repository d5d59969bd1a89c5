# A drain was called off on the word of a server that had missed it

**Found by** a model's reading, and shown on real processes.

**How it showed.** One server was down when a drain began, and then was the only one that the command could reach. `tessel server drain` said `s2 was undrained meanwhile` and exited 1. The drain went on.

**Cause.** A status needs no leader, so it comes from whatever map its server has. The command took each one for newer than the last. By reading, a map from an earlier drain could likewise have said that it was done.

**Fix.** A status gives its map's version, and the answer to a decision gives the version that has it. The command then asks for that version or a later one. A server that lacks it answers `unavailable`, so the client tries another.
If none has it within `--timeout`, the command says that the decision stands, and exits as unavailable.

A model's test run found a second way there. A server whose disk hung waited to store each new map before it used it, and so answered from the old one for good. It now goes on without, as a full one does.

**Cost.** Two fields in the status, and one in its request. A stalled server that restarts may have to fetch its map again.

**Tests.** `test.TestADrainIsNotCalledOffOnTheWordOfAServerThatMissedIt`, `node.TestAServerWhoseDiskHangsFollowsTheMap`.
