# One lost disk just after a move

## Problem

One forgetful disk at a time must never need an operator. In a sweep of 12,000 fresh seeded days, three ended with journals that
could not be read. Two of them left a log. In each, a replica had just moved, one disk was lost, and the shard stopped for good. No saved step was lost.

## Seed 5023180: a removal that only the leader knew of

Shard 0 went from servers 1, 2, 3 to 2, 3, 4, because 1 was being removed. Server 3 was down, and 2 was killed just after it had
flushed the last change. So only 1 and the leader, 4, learned that the change was committed. The leader reported the move as over.
Server 1 was let go and stopped for good, and 4 came back on an old disk. Servers 2 and 3 still counted 1 as a voter, and waited for its answer.

A change of members already ends with an empty entry, which stores the commit index on a quorum for just this reason. But the report that
ends a move looked only at the leader's membership, and did not wait for that entry.

Now the report waits for `Status.MembersSaved`: an entry is committed that the leader added after it had applied the membership.
A leader adds such an entry by itself, since the caller may have given up, or may have asked an earlier leader. An ordinary election costs no more entries than before.

Two other ways were considered and not built:

- **Pass over a voter that the site map lists as removed.** It may still run, cut off, with a vote that a forgetful replica gave it. Two leaders could then share a term.
- **Keep the committed membership in the site map.** That is safe, but it needs a new stored field, and it mends afterwards what the move can simply wait for.

## Seed 5045165: a new replica taken for a lost one

Server 4 joined shard 3 as a learner. Every replica that starts with no log is [marked as emptied](two-forgetful-disks.md) until it has caught up, and a new one was too.
It took its copy, and restarted 8 ms later, evidently before the end of the mark was flushed. Its promotion went through, and more kills kept it from catching up again.
Then server 3 lost its disk. Two of three voters were now marked, so the shard waited for an operator, though server 4 had never lost anything.

The restart rule already knew that a replica has promised nothing if a healthy quorum shows that it is no voter. Such a replica now
drops the mark as it joins, in the record that it flushes before it sends anything. It still may not vote below its floor.

A learner that joins while no quorum is healthy keeps the mark until it has caught up, since those voters may have forgotten its promotion.
`spec/moves.pml` was not changed for this.

## Checks

| test | without its fix | with it |
| --- | --- | --- |
| `multiraft.TestARemovalCountsAsSavedOnlyOnceItCanOutliveADisk` | failed 5 of 5, with the leader's own entry taken out | passed 100 of 100 |
| `multiraft.TestANewReplicaDoesNotCountAsALostCopy` | failed 5 of 5 | passed 100 of 100 |

`reconciler.TestAMoveIsNotOverWhileOnlyTheLeaderKnowsOfIt` guards the report. Both causes were read from the sweep's logs.
With both fixes, seed 5023180 passed 12 runs of 12, and 5045165 passed 63 of 63. Neither was run again without them, so that shows little.

## Seed 5037109: cause unknown

Its log was too large to keep. It passed 100 runs of 100 without the fixes, and 6 of 6 with them. Its day has removals, a join and many
lost disks, so either cause above would fit, but nothing shows that.
