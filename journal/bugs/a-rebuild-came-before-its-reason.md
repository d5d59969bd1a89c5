# An outvoted server could rebuild before the status said why

- **Found by** a test that failed in 3 runs of 30.
- **How it showed.** The server set its store aside, and the status had never named the replica that differed.
- **Cause.** The random wait before a rebuild could be shorter than the time that the finding takes to reach the status.
- **Fix.** The wait is at least 1 s.
- **Cost.** A rebuild begins 1 s later.
- **Test.** `node.TestAReplicaThatWasOutvotedRemembersThatAfterARestart`, unchanged.
