# Witnesses

## Problem

Under [the restart rule](forgetful-disks.md) a restarted replica waits for both others. So a site that lost power and came back with
one server missing kept that server's shards down, and so did one dead replica plus one restart. The two survivors cannot simply go on:
a step may have been saved on the missing server and on one whose disk has since been rolled back.

The plan on paper: two witnesses a group, which store a term and an index. A third server flushes each position before the
acknowledgement. Two survivors take their floor from each other and both witnesses, "once they have shut the silent replica out".

## What the scheme needed

`spec/restart.pml` was written before the code. Each clause is a planted bug there, which spin finds, and has a test.

| clause | without it | bug | test |
| --- | --- | --- | --- |
| three servers hold a position before it commits | a rollback loses the entry | `NO_THIRD` | `SurvivorsWaitIfTheOnlyGoodCopyIsAway` |
| both witnesses answer | the other one had the position | `ONE_WITNESS` | the same |
| a position is noted only after two replicas have flushed it | survivors wait for an entry that only the leader had | `NOTE_EARLY` | `SurvivorsDoNotWaitForWhatOnlyTheLeaderHad` |
| the witnesses flush a higher term, the *seal* | the silent leader commits on a forgotten acknowledgement and a witness | `WITNESS_UNSEALED` | `LeaderThatWasShutOutSavesNothing` |
| so does the other replica | the same, with that replica as the third | `REPLICA_UNSEALED` | the same |
| a leader counts a restarted witness only after a quorum has acknowledged a later entry | a witness forgets the seal, and the old leader uses it | `TRUST_NEW_WITNESS` | the same |
| the seal is 10^9 terms up, not one | the silent replica and the forgetful one held elections that nobody else saw | `NO_LEAP` | `SealLeavesBehindTermsThatOnlyTheAbsentVoterKnows` |

The last four spell out "shut out", and the plan had none of the last two. I found them by reasoning, and the model confirmed each.
With all of them it holds for two elections and two restarts of any kind (216 million states), and for three disks that forget in turn.

My first idea was to send each position to the witnesses together with the entry, which would have cost no wait at all. It is safe,
but under load a power cut would nearly always leave a witness ahead of both survivors. That is the third clause.

## Choosing and changing witnesses

They could have gone in the site map. But a restart must know exactly whose word counted at each index, also when the control group is
down. So they are part of the group's membership, in its own log, and the leader chooses them. The model leaves changes out; these
rules come from reasoning and tests.

- While a change is in flight an entry needs its three copies under both memberships.
- A witness stores the membership with the position, and keeps it for good. So an old disk that asks a former witness learns whom else to ask.
- A new witness must answer before it is proposed, or the change itself could stop the group. That was [later](bugs/a-power-cut-during-a-removal.md) eased for a change that drops no live witness.
- A silent witness stays until another can replace it. Dropping it would let a group save with three of five servers dead, but servers
  on batteries lose power one by one, and the last would have dropped their witnesses just before they needed them.

## When to ask a witness

Measured on fake time, which has no noise: one write at a time, 200 µs each way, and flushes of 200 µs plus an exponential 200 µs. The
slow replica takes 20 ms. Times are p50 / p99 in µs, over 5,000 writes.

| ask the witnesses | all well | notes for 100 writes | one slow replica |
| --- | --- | --- | --- |
| no witnesses | 687 / 1,178 | 0 | 755 / 1,529 |
| at every quorum | 856 / 1,529 | 97 | 1,458 / 2,268 |
| on a 1 ms timer | 855 / 1,614 | 18 | 2,457 / 3,333 |
| on the timer, but at once while the last replica is behind a witness (chosen at first) | 855 / 1,615 | 18 | 1,458 / 2,268 |

When all is well a write waits for the slower follower, not the faster. With a slow or dead replica it takes a second round of one
hop and one flush, however slow that disk is. This run also showed that my test of the last row could not fail: the commit index hid the
lag, so the code behaved as the row above. Both are fixed.

Real runs were on a shared 32-core machine with a load average of 24 to 52, so they are rough. `tessel-sim` with five server processes at
50,000 steps a second, for 12 s, alternating a build that chooses no witnesses with the real one:

| | p50, ms | p99, ms | CPU an event, µs |
| --- | --- | --- | --- |
| without | 2.5, 2.9, 6.4, 7.0 | 6.2, 8.2, 25, 21 | 226, 223, 131, 138 |
| with | 3.1, 4.7, 7.2, 6.3 | 8.3, 18, 24, 19 | 230, 184, 159, 157 |

The noise is larger than the difference. `go test ./internal/raft/multiraft -run xxx -bench Witnesses` runs the engine alone at the same rate.
The median p50 of five runs rose from 3.0 to 4.5 ms with witnesses, and from 3.1 to 4.4 ms when one server's flushes took 20 ms.

In `scenarios/site/power-cut-one-missing.yaml` (one run) the longest wait was 3.9 s, of which the power was off for 2.

## A fourth copy

Three copies of a position cover one server away and one that forgot. Two replicas that lost their last flushes, with the leader away, went on
without those steps, where a site of three servers waits. That traded saved steps for a faster recovery, so the choice above was undone.

No note that is sent *soon* can close this. Take a step that three replicas flushed and no witness has heard of, and let two disks lose it.
The survivors see just what they would see had only the missing leader flushed it, and then they must go on. So a witness must flush before the
answer. It cannot be told together with the entry either (`NOTE_EARLY`), unless it keeps the entry too, which makes five replicas.

| option | verdict |
| --- | --- |
| Notes every 100 ms, as before | Loses what is newer than the last note. |
| Witnesses keep the log's tail | One round, but twice the leader's traffic. Built [later](one-round.md). |
| Always four of five | Any two crashes in a group stop it, and it cannot commit the change that would replace a witness. |
| Four of five, and three while two are silent or a tick or two late (chosen) | To lose such a step unnoticed, all five must fail: two late, two forgetful and one away. |

The cost is the second round. On fake time, as above, p50 / p99 in µs:

| | all well | one slow replica |
| --- | --- | --- |
| three copies | 854 / 1,635 | 1,466 / 2,343 |
| four | 1,386 / 1,985 | 1,650 / 2,694 |

`-bench Witnesses/slow=false/witnesses=true`, alternating, on shared cores with a load average of 35:

| | p50, ms | frames a second, thousands |
| --- | --- | --- |
| three copies | 4.3, 3.7, 4.1, 4.1, 2.9 | 8.0, 8.5, 7.9, 7.8, 10.0 |
| four | 4.8, 4.6, 4.4, 2.5, 3.1 | 12.2, 12.5, 12.9, 22.2, 18.4 |

Since a witness now knows of every step, a restarted replica asks one even when all replicas answer, and the loss of both copies stops the
shard. My first version asked at the start. With `FORGETFUL=2` the model lost an entry in 17 steps: the entry committed after the witnesses had
answered, the leader forgot it too, and its lower answer was believed. So a witness is asked again after each answer that is new or lower.
The model then holds for two elections and two disks that forget (49 million states). A term in which nothing was saved can have a second leader if all who knew of the first forget.

A site of three or four has no such report. Only two servers knew of the step, and asking a third would stop a shard whenever one is away.
[Later](two-forgetful-disks.md), two empty disks came to report it themselves, and a restart to wait for both witnesses.

## Forced recovery

When the missing server is gone for good and nothing can vouch for the rest, `Group.Force` takes the best surviving log as committed
and goes on with the servers that answer. Merely no longer waiting was not enough: the lost server may come back with other entries
applied at the same indexes, and would be taken in again. So the log jumps 10^12 indexes and 10^9 terms, in one write of the
machine. Whoever returns is then just behind, and gets a copy. The price is that the other survivor needs a copy too.

## Evidence and limits

`go test -tags long ./internal/raft/multiraft -run ManyRandomFaultsWithWitnesses` runs 1,988 seeds on real engines, with power cuts that one
server sits out, rollbacks of replicas and witnesses, and in half of them constant changes of both. It found nothing. It is weak on
the finer clauses: with a clause taken out, the 12 everyday seeds caught only the missing third copy and the missing floor. The scripted
tests caught the rest.

A group with a replica and both witnesses dead no longer saves.
