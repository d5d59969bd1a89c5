# A voter that missed its promotion left its group with no leader

## Problem

A model's run of 2,500 fresh seeded days found it. Day 2027010810008 failed once, and then passed 16 repeats. No group had a leader 150 s after the
last fault. The status said that three servers were catching up, and named nobody to wait for. The control group was moving a replica:

1. Its leader committed the learner's promotion, and was cut off before any other replica heard of the commit.
2. The next leader's first entry reached the learner. That leader died before it had flushed the entry, and no other replica kept it.
3. The restarted replicas learned from the first leader that the learner was a voter. So its log set their floor, and they would vote for no earlier log.
4. Raft goes by the applied membership, in which the learner may not campaign. Only a leader could have moved its commit index.

One cut and one power cut are enough, and no flushed write is lost. The day's old disk, bad sector and full disks were wrong guesses.

The general fault is that **the latest log is on a replica that cannot be elected**. It has three more forms:

| Form | Why it cannot lead | Does anyone alive know of the commit? |
| --- | --- | --- |
| The first leader stays dead, in a group with witnesses. | The learner's log sets the floor of the seal. | No |
| A voter misses the commit of a removal. No replica restarts. | It wants three votes of four, and two of three are alive. | Yes |
| A removed voter's answer set a floor before the removal was known. | Nobody may vote for it. | Yes, and that is the trouble |

The first of these had a test, which demanded that the group wait for the dead server.

## Options

| Option | Verdict |
| --- | --- |
| Leave such a voter out of the floor | It can lose a saved entry, since a leader counts its acknowledgements once it has applied the promotion. |
| Commit up to the view's index | A view has no term, so the entry at that index in this log may be another. |
| Campaign under the view | Copies, marks and the leader's counting all take Raft's membership to be the applied one. |
| A learner takes no entry past its promotion until that is committed | It needs no new message. But with two of five servers away, the next leader needs that very acknowledgement to commit the promotion. |
| Send the commit point with asks and votes | This was the plan. It cures the first form found and the missed removal, but not the other two. They would each need one more rule. |
| **Move the log to a replica that can lead** | It cures all four, and elections and floors stay as they are. |

Only the last was built. The others were rejected by reasoning.

## The rule

A replica is *stranded* if its log has a change of members beyond its commit index, or if it was removed and has uncommitted entries. After each second with no
leader it sends the voters its entries after the commit index. A replica with no leader takes them if it holds the entry before them, and its own log is earlier.
It acknowledges them to nobody. The argument is that of a vote: a later log has every entry of an earlier one that can have been committed.

- The sender's commit index comes too. Otherwise a log could have two changes of members beyond its own, which Raft's rule for single changes forbids.
- The receiver moves to a new term. Raft acknowledges a committed index without comparing terms, and a leader never lowers its record of a follower.
- Any leaderless replica could relay. Only stranded ones do, so that an ordinary election, and a group that waits for an operator, are untouched.

The relay is a last field of the message that passes on a witness's tail. Version 4 stops reading before it, finds an empty tail and does nothing. So the fix
needs no agreed version, and works as soon as the stranded replica and one voter are upgraded.

## What the model found

`spec/stranded.pml` ends the faults at any moment, lets every step run out, and demands a leader. Without the relay it fails, for a promotion and for a removal.
With it, it holds for two restarts (9.3 million states), and with witnesses and a dead server (5.1 million). `spec/restart.pml` lets any replica take any later
log, among forgetful disks, seals and tails (7.8 million).

It also found a fault that has nothing to do with the relay. A voter is elected without knowing that its removal was committed. A follower acknowledges its first
entry, loses its disk, hears of the removal from the old leader, and so does not ask the new one. That one then commits the entry with the forgotten acknowledgement,
and a later leader replaces it. The entry is empty, so no step is lost, but a replica that applied it could never follow again. Replicas already refused to elect such a
node. They now refuse its entries too, and depose it.

One counter-example was the model's own: it did not hold an entry to both memberships while a change is under way, as the leader does.

## Tests

Those in `internal/raft/multiraft/relay_test.go` that run a cluster each failed without their part of the fix. The third form in the table is only in the model.
