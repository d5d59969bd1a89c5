# One round with witnesses

## Problem

A [witness](witnesses.md) could be told a position only after two replicas had flushed it. So on every site of five or more a step took two rounds, and the
median wait on separate machines was 13 to 16 ms against 6 on three servers.

## Options

| Option | Path of a step | Outcome |
| --- | --- | --- |
| Tell witnesses the position at once | 2 hops, 1 flush | Safe, but after a power cut survivors wait for an entry that only the dead leader had (`BUG_NOTE_EARLY`). |
| Followers tell the witnesses | 3 hops, 2 flushes | It saves one hop of four and no flush, so it cannot come near 1.25 times. A follower also does not know that the leader has flushed. Not modelled or built. |
| Each witness keeps half of an entry | 2 hops, 1 flush | If one witness has flushed and the other has not, survivors are back at the first row. Not built. |
| Witnesses get the entries and keep the tail | 2 hops, 1 flush | Built. |

## The rule

A witness still stores a position that is on two replicas. It also keeps the entries after that, and vouches for their end if none is missing.
A restarted replica gets them with the witness's answer, and passes them to whichever replica they continue.

| Clause | Without it | Checked by |
| --- | --- | --- |
| A tail is no copy for Raft's quorum. | The leader and two witnesses save a step, and the followers elect a leader without it. | `BUG_TAIL_COUNTS`, `WitnessesTailsAreNoCopies` |
| Its end is a floor. | A forgetful follower goes on without a saved step. | `BUG_TAIL_SETS_NO_FLOOR`, `SurvivorsGetASavedEntryFromTheWitnesses` |
| It follows a position of its own term. | It might join no survivor's log. With the clause, taking it never removes an entry. | The model's check that any two replicas reach a witness's position |
| It is sent only in a term that has saved an entry. | After two disks forget, a term can be led again, and the old tail would join the new leader's log. | Reasoning. The model has the clause, but the search without it did not end in 5 minutes. |
| The answer carries the tail. | A witness that dies after its answer leaves a floor that nobody can reach. | By construction |
| A witness gives up no tail that it vouched for. | A lost frame makes it forget. | `AWitnessVouchesForNoEntryBeyondAGap` |

A change of members is never in a tail. It leaves a gap, which the next note closes.

In the model any replica may take any entry that a witness ever kept, at any time after one was read. It holds for one restart and two elections (3.2 million states, and 114 million with
two entries), for two restarts, and for two disks that forget together (34 million). The last is seven times its old size, so the everyday check runs it without tails.
Two restarts with two elections ran out of 14 GB after 325 million states, with no error.

The rule also mends what it used to report: a step that both its replicas lose within a tick now comes back from the witnesses. Two tests that expected the shard to stop now let that tick pass first.

## A new leader

A leader trusts a witness only once a quorum has acknowledged an entry made after that run of the witness was first heard. So a new leader needed a second entry, and four rounds before its first commit.
A candidate now greets the witnesses while it asks for votes, and needs two. On fake time that is 0.8 ms against 1.6. One is not possible, since the first entry follows no position of its term.

## When tails are not sent

They are two more copies on the network and on disks. A server that proposes over 12 MiB a second, about 35,000 steps, sends positions as before. That limit is a judgement: no other was timed.

## Figures

Virtual machines of 4 cores, 50,000 steps a second for 10 s, one run each. Their host withheld much time, and the same build's median on three servers ranged from 7 to 12 ms.

| Five servers | p50, ms | p99, ms | A server's CPU, cores |
| --- | --- | --- | --- |
| Before, 12 shards | 18.6 | 41 | 1.16 |
| With tails | 14.1 | 39 | 1.30 |
| 48 shards, tails switched off | 20.4 | 65 | |
| With tails | 15.0 | 36 | |

With 24 shards, three runs each in turn, the median was 8.8 ms on three servers, 12.2 on five and 10.9 on twenty. That is **1.38 and 1.24 times**, against an aim of 1.25.
A step on three servers waits for the quicker of two others, and with witnesses for the third of four. Five servers also [keep their rounds in step](cost-of-a-round.md#choices), which twenty do not. The one pair of runs
without that showed no gain (15.7 ms against 15.0), so the cause of the difference between five and twenty is not known.
