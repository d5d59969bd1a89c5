# `abandon` forced a shard that only waited for the control group

**Found by** a model's test run on real processes.

**How it showed.** The control group's three servers of seven came back empty. `server abandon --yes` also forced a shard whose witnesses held its last step, and that step was lost.

**Cause.** Replicas that restart together [wait for a new map](old-founders-forgot-a-later-server.md), so the shard had no leader and passed for stuck. And forcing kept only a replica's own log, which is less than a restart keeps.

**Fix.** There are two, and neither has a timer.

- Forcing also takes the witnesses' tails. So a shard that is forced needlessly loses nothing, and one that is forced rightly loses less.
- With no server named, a shard is forced only on evidence: a server knows of an entry that no voter can reach, or an emptied replica says that the witnesses do not vouch for it.

The control group still goes first, and a shard that then goes on by itself is left out of the answer.

**Cost.** One byte in the answer to a survey. The command takes up to four seconds longer if the control group is stuck.

**Tests.** `multiraft.TestForceKeepsWhatOnlyTheWitnessesHold`, `multiraft.TestAGroupThatCanRecoverIsNotForcedHoweverLongItTakes`, `node.TestAShardThatOnlyWaitsForTheControlGroupIsNotTakenForStuck`, `node.TestAShardThatOnlyWaitsForTheControlGroupIsNotForced`.

**What failed.** The first fix only ordered the forcing and waited 2 s, which lost a slower shard's step. Refusing while a replica waits for a map would have left the same race between the map and the election.
I then had the survey ask the witnesses whether they vouch. A leader had meanwhile refilled an emptied witness, which the replicas do not ask twice, so the shard was stuck and could not be forced. The replica's own word is the evidence.

## A copy from the lost server

A model's test run saw the command refused for up to 30 s if the lost server had been sending a copy. A replica that is taking one is "not stuck", and a silent stream ends only after a minute.
A survey now ends a copy from a named server that is silent and has sent nothing for a second: `multiraft.TestACopyFromALostServerDoesNotHoldUpItsAbandonment`.
On real processes, one of two tries needed retries before the change and none of three after it. Those servers were killed, and I did not see that refusal's text, so it may have had another cause.
