# A handler that kills soon after a move is not counted

**Found by** a reading of the code, and shown in memory only. A timer's handler kills after 20 s, and its subject is moved 10 s after each host starts. It cost 25 hosts in nine minutes, and 5 with no moves.

**Cause.** A move gives the handler up after a second, which ends its ordinary trial. The trial of [code that lingers](code-that-killed-after-it-hung.md) begins only 30 s after the handler did. A death between the two counts against nothing.

**Not fixed.** Beginning the second trial at once, on servers and workers, passes the test. It fails the two tests which say that such a handler is not blamed before its 30 s.
By a reading, a planned stop would then count as a death too: it withdraws the open trials after 100 ms, and gives a slow handler up only after a second. A sound handler could so be made to rest.

**Test.** `host.TestAHandlerThatKillsSoonAfterAMoveLeftItBehindIsBlamed` is expected to fail.
