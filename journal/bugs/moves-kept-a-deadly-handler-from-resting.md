# Moves kept a deadly handler from resting

**Found by** a model's test run on real processes. An outcome handler ended its process after 33 s, and its subject was moved every 18 s. Eight servers died in 161 s, and it never rested.

**Cause.** A handler that a move [leaves behind](code-that-killed-after-it-hung.md) goes on trial once it has had its 30 s. The host took the second of patience that a move allows for the time that the handler had run.
So the trial was to begin 47 s after the handler, which had killed the process by then.

**Fix.** The 30 s count from the handler's start, as they did for replays and encoders. The same run now costs five servers in 200 s, as it does with no moves.

**Wrong guesses.** That the next host missed the count, or that the shard took the dead host for a survivor. A build that logged its trials showed that none was ever begun.

**Cost.** A slow but sound handler that a move leaves behind goes on trial sooner, when it would have with no move.

**Left.** A handler that a move leaves behind, and that kills within its first 30 s, is [not counted](a-handler-that-kills-soon-after-a-move.md).

**Test.** `host.TestAHandlerThatAMoveLeftBehindLateIsBlamedThirtySecondsAfterItBegan`.
