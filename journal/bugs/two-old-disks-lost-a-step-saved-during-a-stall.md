# Two old disks lost a step that was saved during a stall

**Found** by a reading of the code, and shown in memory. A replica and a witness were cut off for a moment, and the other three saved a step. Those three then stopped, and two came back on old disks.
Four servers answered, none knew of the step, and its position was used again.

**Cause.** A restart relied on every step being on four servers, though three will do while two are late.

**Fix.** If three servers that could have saved a step are each away or restarted, and any other of the five kept running, a restarted replica waits for the absent one.
A witness counts as restarted until a leader names its run in a note. A leader does that only after a quorum has acknowledged a later entry, so one that was deposed while it was frozen cannot.

Suspicion no longer shortens the wait for a fourth server. Servers lose power some tens of milliseconds apart, so that left the last steps before a power cut on three, which is the case that the new rule cannot cover.

**Cost.** With one server down, two others that restart together now wait for it, or for an operator. A witness's restart adds one empty entry to each of its groups.
A busy rack's loss again costs 100 to 200 ms more: [242 ms against 86](../twenty-servers.md#the-frozen-rack) when that was measured. I did not measure it again.

**What the fix first broke.** A model's test on real processes found two faults. A leader of version 5 names no run, so if it died during another server's turn of an upgrade, its shards waited for it.
Such a leader is now taken at its word: `multiraft.TestAWitnessIsRefreshedByALeaderThatNamesItsRunOrIsOfVersion5`. And the manual's way out, to restart the rest, works only if all are stopped first, as it now says.

**Left.** If the two late servers restart too, the step is still lost. No design has all three of these:

1. Three of five go on saving, as when a room burns.
2. Four of five come back from a power cut by themselves.
3. Two old disks lose nothing while a third server is away.

Let two servers lose power, and copy two of the other disks at that instant. The three save a step, by 1. They lose power, and the two copies return. The four that run now hold exactly what they would
had all five lost power at the first instant, so by 2 they go on, against 3. `node.TestAStepThatThreeServersSavedOutlastsAPowerCutAndTwoOldDisks` is expected to fail.
"Wait for the fifth server after a power cut too" gives up 2, and was reverted: every large site would need an operator after a power cut that one server does not survive.

**Tests.** `node.TestAStepThatWasSavedDuringABriefStallOutlastsTwoOldDisks`, `multiraft.TestAnEntryThatThreeServersSavedOutlastsTwoOldDisksWhileTheThirdIsAway`, and for the witness's refreshing `multiraft.TestServersOfAnIdleGroupRestartInTurnWhileAReplicaIsAway`.

These demanded what loses the step, and were changed:

| Test | Now |
| --- | --- |
| `multiraft.TestSurvivorsDoNotWaitForWhatOnlyTheLeaderHad`, `multiraft.TestLearnerSetsTheFloorOfASealOnlyIfItIsPastItsPromotion` | The witnesses restart with the replicas. |
| `multiraft.TestSurvivorsGetASavedEntryFromTheWitnesses` | Two restarted replicas beside running witnesses must wait, and lose nothing when forced. |
| `multiraft.TestForceIsRefusedUnlessItIsTheLastResort` | Its last step must wait for the dead witness. |
| `node.TestABusyRackThatIsCutOffCostsOneWaitForAFourthServer` | It allows 300 ms, where it allowed 100 under another name. The engine's test of the shorter wait went with that code. |

**Since version 7** what was left is closed by [a spare fourth copy](../a-spare-fourth-copy.md), and a site of five gives up 2.
