# Disks that forget

## Problem

Raft assumes that what was flushed stays. A server restored from a backup, or with an empty or damaged disk, breaks that, and cannot
always tell. With etcd/raft v3.7.0 such a follower panics on the first heartbeat, never catches up if the panic is hidden, can vote
twice in a term, and can help overwrite an acknowledged entry with no panic at all.

A seeded search over three `RawNode`s, before the engine was written, compared rules:

| rule | runs | found |
| --- | --- | --- |
| none | 60,000 | 2,551 lost or replaced entries, 260 terms with two leaders, 113 wrong commits |
| ask both peers, and do not vote below their log end | 60,000 | 24 wrong commits, and runs that stuck |
| the rule below | 2,000,000 | nothing |

## The rule

On every start a replica ignores Raft until every other voter has answered with its term and log end. The later log end is its
floor. Each clause was taken out of the engine in turn, and the test beside it failed.

| clause | without it | test |
| --- | --- | --- |
| answers carry a fresh nonce | a late answer sets a floor from the past | `AnswersFromAnEarlierStartAreIgnored` |
| answers include unflushed writes | the leader commits on an acknowledgement that was forgotten | `AnswersIncludeUnflushedWrites` |
| the highest term counts as voted in | two votes in a term | `ForgetfulVoterDoesNotVoteTwiceInATerm` |
| no campaign, and no vote for a log below the floor | a leader without an acknowledged entry | `ForgetfulHolderDoesNotHelpOverwriteAnEntry` |
| no commit index from heartbeats | an old disk's overwritten tail is committed | `HeartbeatDoesNotCommitAnOverwrittenTail` |
| each peer's lowest answer counts | all wait for a tail that nobody has | `FloorFallsWhenItsSourceLosesAnUncommittedTail` |
| raise the term after a second with no gain | the leader never resends what was forgotten | `EmptyFollowerCatchesUpUnderTheSameLeader` |
| a candidate flushes before it asks | nobody remembers a term in which a vote was given | `CandidateFlushesBeforeItAsksForVotes` |
| a leader counts acknowledgements after its own flush | it commits, restarts without the entry, and vouches for a shorter log | `LeaderDoesNotCommitWhatItCouldForget` |

The cost is that a restart waits for both other replicas. [Witnesses](witnesses.md) remove that wait on larger sites.

## Membership changes

The search left these out. An old disk has an old idea of whom to ask, so the rule gained the following, by reasoning.

- Asks and answers carry the newest committed membership known. A replica that learns a newer one asks again, with a new nonce.
- Answers also name the voters of uncommitted membership entries, since a promotion can be committed before anyone has applied it.
- A removed voter is not asked, yet it may hold a vote that was forgotten. So whoever knows of a removal refuses to elect that node.
- Such a voter gives its term, but sets no floor until its promotion is known to be committed. The seeded simulation found a learner
  that alone held its own promotion after the leader lost its disk, and the voters waited for ever for a log that only it had.
  So an answer gives the membership as of the commit index, not as applied.
- A replica that cannot be a voter needs only a healthy quorum. Otherwise a newcomer would wait for the dead server that it replaces.
- `Remove` leaves at least three voters, and nothing is proposed while a change is in flight. With two, the removed replica and one
  forgetful disk would have been a quorum.
- A change returns only after one more entry is committed, which saves the commit index on a quorum. Without that, a power cut just
  after a repair left the replicas waiting for the removed server.

## What the tests found

I expected a forgetful follower to cost only a quiet second before it raised the term. But the random test took 8 s, a quarter of it decoding
entries. The leader probes just above its record of the follower, the follower rejects, and the leader resends at once: 16,381 appends
in that second. The leader now ignores a rejection at or below its record. Each read barrier's heartbeat set off the same resend (513
for 500 barriers), so probes are limited too.

`go test -tags long ./internal/raft/multiraft -run ManyRandomFaults` runs 5,000 seeds on real engines, with power cuts, rollbacks, empty
disks, stalls, cuts, late and repeated frames, trimming, copies and reads. Half of them keep changing the membership. It found no lost
write, stale read or term with two leaders. This is evidence, not proof, and a seed does not replay exactly, since goroutine order
and Raft's timeouts are not seeded.

## Limits

An acknowledgement promises two copies. If both are forgotten before either has caught up, the write is gone, and only
[witnesses](witnesses.md#a-fourth-copy) or [two empty disks](two-forgetful-disks.md) report that. This random test lets only one server at a time forget. A group with one voter [asks the rest of the site](bugs/a-sole-survivor-went-on-alone-again.md).
