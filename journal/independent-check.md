# An independent check

## Problem

The simulator, its checker and the unit tests were written beside the system, so they can share its mistakes. `test/blackbox` was written
from the README, the docs and the public protos alone. The implementation was read only to explain a failure.
[Promises](../docs/promises.md) lists its rules.

## Runs

Each run is a site of three and a site of five, side by side, on a shared 32-core machine with a load average of 15 to 130. In 150 s each site
gets 22,000 to 31,000 requests, 3,200 to 4,500 crane calls and about 200 faults and moves. The two sites' processes use 2.4 to 3.3 cores.

| seed | length | found |
| --- | --- | --- |
| 1 | 60 s | Faults 1, 2 and 3 |
| 1 | 150 s | The first gap in the docs |
| 2 | 150 s | The second gap, which led to faults 4 and 5 |
| 3 | 150 s | A disturbed run, below |
| 4 to 7, 11 to 13 | 150 s | Nothing |

No run lost a saved step, ran a request or an action twice, or gave a stale read.

## Faults in the system

Each has a test that fails without its fix.

1. **Every `SIGTERM` of a server ended in exit code 130.** The orderly stop closed the API's listener, and `Close` reported closing it again.
   The simulated listener allows that. `TestAnOrderlyStopIsNoError`.
2. **One commitment in doubt kept a drain from ending.** It counted as an action under way, so the server was never safe to stop, and
   `SIGTERM` took its whole minute. `TestOnlyAnOpenReleaseKeepsItsRunFromStopping`.
3. **A reader on board got a successor's entries in the places of provisional ones, with no withdrawal.** Its query overtook the verdict on the
   tractor's backlog, and the withdrawal came a page late. `TestProvisionalEntriesAreWithdrawnBeforeOthersTakeTheirPlaces`.
4. **A retry of a saved request could be refused for good.** If a request runs on board while a copy waits in the inbox, the copy leaves by a
   `wrong_state` entry. A retry that joined that step got its refusal. `TestARetryGetsTheFirstResultWhileACopyLeavesTheInbox`.
5. **A tractor with a new disk learned that refusal as the request's result,** since recent ids come newest first and the first to be added
   stood. `TestARequestThatRanOnBoardDoesNotRunAgainFromTheInboxAshore`.

The runs showed only the second entry behind faults 4 and 5. The wrong answers were found by reading the code that writes it.

## Gaps in the docs

Twice a rule forbade something that the system does on purpose and the docs did not mention. Each rule gained that one exception, and
the docs now state it.

- A commitment in doubt is cancelled if its run then reports that it never started it. Nobody asked for that, and it is not tried again.
- The entry that clears a copy from the inbox names the request's id a second time. It runs nothing.

## The disturbed run

With seed 3, two tractors exited with code 0 within 3 ms of each other, while both were frozen. A frozen process can do that only on another's
signals, and the shell that had started the test ended in that second. One of them was never started again, so its queued requests stayed
unhandled, as the rules reported. Each process now has a group of its own.

## The README

On a clean clone, the demo, `go test ./...` and each `curl` and `grpcurl` command did what the README says. `tessel dev` ran on other ports.
