# A server that came back empty always had an alibi

**Found** by a new test for [local trials](../local-trials.md), which failed on the earlier code too. With servers whose disks go with their processes, a deadly message was not set aside within the seven deaths that the test allows.

**Cause.** A death on trial does not count if the server comes back without the trial's mark. An empty folder has no marks.

**Fix.** An alibi needs the folder that the dead process held.

**Test.** `node.TestAHandlerThatKillsServersWhichComeBackEmptyIsSetAside`.
