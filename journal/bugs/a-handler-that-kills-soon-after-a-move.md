# A handler that kills soon after a move was not counted

**Found by** a reading of the code, and shown in memory only. A timer's handler kills after 20 s, and its subject is moved 10 s after each host starts. It cost 25 hosts in nine minutes, and 5 with no moves.

**Cause.** A move gives the handler up after a second, which ends its ordinary trial. The trial of [code that lingers](code-that-killed-after-it-hung.md) begins only 30 s after the handler did. A death between the two counts against nothing.

**Fix.** The second trial begins as the handler is given up, which removes a timer. That had been put off for fear that a planned stop would count as a death:
it withdraws the open trials after 100 ms, and gives a slow handler up only after a second. So a host that is stopping begins none.

**Tests.** `host.TestAHandlerThatKillsSoonAfterAMoveLeftItBehindIsBlamed` and `host.TestAHandlerThatAStopLeftBehindIsNotBlamed`. The two that asked for no trial in the first 30 s now ask for one.
