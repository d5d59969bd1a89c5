# Checking from outside that nothing is given up

The rules for commitments, failing handlers and late commands changed a great deal after the first release. This list was made from the project's
requirements and the manual. [independent-check.md](independent-check.md) says how the black-box check began. Its rules are in *italics*.

## What is promised, and what judges it

| Promise | Judged by |
| --- | --- |
| An acknowledged step is saved on two of three, whole, in one chain. | *a saved step is in the journal as acknowledged*, *a step is what was sent, whole*, *a journal is one chain* |
| One incarnation writes, and a fenced epoch is never merged. | *one run writes at a time*, *a fenced epoch writes no more*, *a rejected step is never merged* |
| An offline step is provisional, and ends saved or listed as rejected. | *a provisional step is saved or listed as rejected*, *a verdict of rejected is true*, *cuts and docking reject nothing* |
| Readers and feeds never go backwards. | *a read sees all that was saved before it*, *what was read stays*, and the five rules for feeds |
| A request is answered, and runs once under its id. | *every answer has a status, and a refusal a reason*, *a request is handled once*, *a final refusal is final* |
| A commitment has one of four states, and none vanishes. | *no commitment vanishes*, *a commitment changes only as allowed*, *a settlement is for good* |
| An action runs at most once for each key. A call that was turned away does not use the key up. | *an action runs at most once for each key*, *an action is that of a saved release* |
| A commitment is cancelled only if someone asked, it lost its key, its chosen key was closed, or it was refused for good. | *nothing is given up unasked* |
| With a target that can be asked, each commitment without a chosen key takes effect once, with no person. That holds through 429s, 503s and refused connections. | *what is owed is done, with no person*, *a settlement is what the crane did* |
| A fresh key follows only proof, and the old key never takes effect. | *a fresh key needs proof* |
| Only a deduplicated or harmless action is sent again after an unknown outcome. A refusal of a deduplicated repeat cancels nothing. | *a commitment changes only as allowed*, *a settlement is what the crane did* |
| A pending cancel or ruling comes before a new release. | *a commitment changes only as allowed*, *an acknowledged ruling settles* |
| An open commitment says why it has not started. | *a commitment says why it has not started* |
| A second ruling is refused, and names the first. | *a second ruling is refused* |
| A message, timer or queued request whose handler fails is kept, and later applied once, in its sender's order. | *a handler that fails uses nothing up*, *a handler that fails decides nothing*, *messages are applied once and in order*, *no message is lost*, *no timer is lost*, *a queued request is handled* |
| Only an operator discards, and what was discarded never runs. | *no message is lost*, *what was discarded never runs* |
| An outcome handler that fails runs again, and decides once. | *a handler hears of each outcome once* |
| A request is not decided long after a server took it. | *a request that was held up does not run late* |
| An operator's decision never lands after a later one. | *the later decision stands*, *a decision that was overtaken is refused* |
| A lookup answers only for its subject. | *a lookup answers only for its subject* |
| A restored site releases nothing again on any proof, but harmless work starts again. | *a restored site starts only new work*, *a restored site settles truthfully*, *harmless work starts again after a restore* |
| A caller without the role changes nothing. | *a caller without the role changes nothing* |

The check does not judge these. They rest on their packages' own tests.

| Promise | Test |
| --- | --- |
| A breaker makes one call at a time. | `host.TestAnOutageCostsAFewProbesAndLosesNothing` |
| One sender cannot fill an inbox. | `shard.TestOneSenderCannotFillAnInbox` |
| A subject that kills its host is set aside. | `host.TestASubjectThatKeepsKillingItsHostIsSetAside` |
| No key is checked while its call's host is at work. | `node.TestASuccessorMakesNoCheckWhileItHearsTheHostThatIsAtWork` |
| A successor waits for the latest lease. | `shard.TestASuccessorWaitsForTheLatestLeaseEverGranted` |
| A dead tractor's job is finished by another, once. | `edge.TestAJobOutlivesItsTractorAndRunsOnce` |
| One wrong clock fires and expires nothing. | `node.TestOneWrongClockNeitherFiresTimersNorPutsThemOff` |
| Two lost disks are reported. | `node.TestTwoEmptyDisksOfThreeWaitForAnOperator` |
| The first release's disks and tractors go on. | `TestTheFirstReleasesDisksOpenWhole`, `TestWithTheFirstReleasesPrograms` |

## Rules that had become weaker than their promises

The rules had been edited to fit the new behaviour. Most edits were right, and these were gaps.

| Gap | What would have passed | Now |
| --- | --- | --- |
| An acknowledged ruling only had to be followed by some settlement. | Ruled cancelled, and then carried out under a fresh key | The state must be the ruled one. |
| A cancellation by report only needed that the crane had not acted. | Cancelled after a 429, or after Tessel's own check had closed the key | It needs a refusal for good. |
| A fresh key and `KEY_CLOSED` were taken on the journal's word. | Either, with no check made | The crane records what it closes. |
| Nothing forbade a release after a request to cancel. | That | It is forbidden. |

## Do the rules notice real faults?

A forged record shows that a rule can fire, but not that the load reaches the fault. So the check also ran for 60 s on a build with five fixes taken out, and
for 30 s on the first release.

| Fault | Rule that noticed | Times |
| --- | --- | --- |
| No parking | *a handler that fails uses nothing up* | 205 |
| A closed key cancels | *nothing is given up unasked* | 81 |
| A second ruling passes | *a second ruling is refused* | 32 |
| Tokens are not checked | *the later decision stands* | 7 |
| A lookup gives a lane's receipt for another subject | *a lookup answers only for its subject* | 39 |
| The first release's late requests | *a request that was held up does not run late* | 60 of 60, in both runs |

The last rule at first noticed nothing on the first release. Other faults went on during the long cut, and a kill of the server would end what it held.
With that site's kills and freezes paused for the cut, it noticed every request.

## Wrong guesses

The first rule for moves watched `pinned_to`, and broke 16 to 50 times a run. A pin also ends when its host fails or drains, as the manual says.
The rule now looks in the journal for a hand-over that came through the inbox.

The old rule against doubts on a tractor that never stops looked at a commitment's last release. It broke when a server that had the docked subject was killed, and the
tractor carried the work on under a fresh key. It now looks at each release that was put in doubt.

Status lists a failing target as a problem, and the check waited for a well site before it harmed a disk. One such wait took over 70 s, since the crane's deliberate
failures kept meeting the probes. The check now passes over that line, and the crane behaves once the load has ended.

## What it found

One fault: [a request that was said to be queued was refused](said-to-be-queued.md).

After its fix, seeds 1, 2, 4, 5, 7, 8 and 12 to 15 passed, the last with `-ballast 200`. Together they had 388,113 requests, 604,973 saved steps, 79,725 commitments,
5,885 faults and moves, and 20 restores. Seeds 10 and 11 broke the old rule against doubts, as told above. In seeds 9 and 11 a forgery went unnoticed, because it picked an
action that may be repeated. With the final check, seeds 1 and 2 took 225 and 235 s at a load average above 100 on 32 cores. The earlier check took 197 s at about 35.

## The last runs

The check itself was unchanged, and **no rule broke**. Each run had a site of five beside two sites of three. The counts are of both, before any restore.

| commit | where | seeds | requests | saved steps | commitments | the check's own faults and moves |
| --- | --- | --- | --- | --- | --- | --- |
| 98e351f | Seven machines, 360 s | 30 | 153,920 | 250,484 | 31,689 | 776 |
| 98e351f | One machine, with restores | 21 to 24 | 194,094 | 308,356 | 41,100 | 2,462 |
| 34f9237 | Seven machines, 390 s | 29 | 169,477 | 276,322 | 34,853 | 861 |
| 34f9237 | One machine, with restores | 21 to 23 | 149,143 | 237,013 | 31,481 | 1,865 |

The separate machines had TLS and `-ballast 600`. Seed 30 also met 12 power cuts that dropped unflushed writes, five of them on the servers' five machines within 3 s. It had six partitions, three freezes,
two orderly stops, 45 s of a slow disk, 35 s of delay, 25 s of a lossy network, and machines that came back with old and empty disks. Seed 29 had the same kinds, with 16 power cuts and seven partitions.
No process ended by itself. On one machine, all 72 forgeries were noticed in each run.

Two runs on separate machines and four on one had passed before, on e85bc7b and 0c7bc6c. In the first, one commitment kept the check waiting for 70 s after the load. A deduplicated target had refused it,
and its last repeat and the check that ended its doubt each came after the longest gap, of 30 s.

### What the first two tables leave out

They have the five promises of the requirements, and were compared with the 90 rows of [the manual's](../docs/reference/promises.md).

- **Nothing here judges the requirements' scale:** 800 tractors that reconnect, a drain of 20,000 subjects, a restore within 2 s, or 50,000 events a second. Those rest on the scenarios.
- About 30 rows rest on Go tests alone. They concern damaged, full and copied disks, adding and removing servers, deploys and rollbacks, limits and open files, revocation, hung and slow handlers, and a tractor's outages and reboots.
  The check stops and slows servers, but no rule says that `SIGTERM` puts nothing in doubt, or that a slow server hands its work over.
- About a dozen more have a rule that the tables do not name, such as *state is the sum of the journal* and *epochs rise through a restore*.
- *Nothing is given up unasked* passes over a commitment that a rejected step opened. Those are listed as cancelled, which the manual's promise had left out, and now says.
- No clock was skewed, and a restore has still met no real power cut.
