# Two disks that forget together

## Problem

[The restart rule](forgetful-disks.md) covers one forgetful disk, and [witnesses](witnesses.md) were meant to report two. A review wrote
tests in which a saved step's position was used again, with no problem in the status:

| case | cause |
| --- | --- |
| Four servers. A replica was rebuilt on s4 while s3 was off. Then s1 and s2 came back empty, and s3 with its own disk. | Nothing on those three disks shows the repair. |
| Three servers, two of them emptied. | Two empty logs vouched for each other. |
| Two old disks, and only the slower witness knew. | The first witness to answer ended the wait. |
| Three empty replicas beside two witnesses that knew. | An empty replica took the founding membership, which has no witnesses. |
| Three empty founders beside four later servers. | They heard each other first, and founded a second site. |

The missing rule: an empty disk was treated as a very old one. But it knows that it has forgotten, and an old one does not.

## The rule

`internal/raft/multiraft/consult.go` has it. Each clause was taken out in turn. "Seeds" is how many of the 24 everyday seeds of
`TestLivesOfASite` then failed. A scripted test failed for every row.

| clause | seeds | planted bug in `spec/moves.pml` |
| --- | --- | --- |
| A quorum of emptied replicas waits for an operator, unless both witnesses still have a position. | 13 | `EMPTY_REPLICAS_VOUCH`, `EMPTY_WITNESS_VOUCHES` |
| A replica stays emptied, on its disk, until it has caught up. | 0 | `RESTART_HIDES_LOSS` |
| Only a disk that the site's first map names may begin a group. | 18 | `EMPTY_DISK_FOUNDS` |
| With no witnesses, replicas that restart together ask every server. | 4 | `ASK_ONLY_VOTERS` |
| Every witness is awaited: for a second, and for as long as it is heard if two replicas have restarted. | 0 | `FIRST_WITNESS` |
| A committed membership is a floor too. | 0 | `VIEW_SETS_NO_FLOOR` |

A log that was set aside as damaged counts as emptied. An emptied replica also takes as its floor the place where another's
log ended when its store was lost. Other replicas must not, since that may be a tail that was never committed.

## Choices

**Should two empty disks go on if the third seems current?** It cannot know. It may have missed the last step, or a whole term. So they wait, even when
nothing turns out to be lost. The exception is a replica that took its floor before the second disk was emptied: it keeps that floor, and
the group goes on if the third reaches it.

**Should old disks wait for the fourth server too?** The review asked only about empty ones. But two old disks and a third that missed
the repair look exactly like a power cut, and the promise names old disks. So a site of four now waits for all four after a power cut,
even for a dead server whose replicas were rebuilt, until it is removed or abandoned. That trades time for saved steps. A single restart does not wait.

**How does a founder know that its empty disk is new?** Its boot id would not last through a power cut during the founding, and the site
would then need an operator before its first step. So it stores a random id, the first map repeats it, and it deletes the id once its logs are flushed.

**Can founding be made safe without a word from the operator?** Not wholly. Empty founders that hear nobody cannot tell a new site from one
whose other servers are off. A separate command to found a site would settle it, and would break every setup that follows the manual. Waiting
for all `contacts` was dropped too, since those may be listed before they exist. So the founders listen for a second, in which a
running server dials them ten times. If the others were off, status later names them as from another cluster, and their data is left alone.
That was not enough, and [the command now exists](bugs/empty-founders-founded-a-second-site.md).

**A restored site** had stalled until its last founder started, and the new rule would have stopped it for good, since two of three
replicas begin empty. The restored replica now speaks for the group until it has added an entry, but only in its first run. A copy of its
folder would have the same right, and could fork the site, so the site's id is now drawn at that first start. `Force` uses the same word to
release the replicas that wait.

## What the checks found

- The model lost entries after I thought the rule complete. A voter left the group with entries that one of the three others never had, and the
  other two forgot them. They learned the new membership from it, and so no longer took its log as a floor. My first guess, a wrong count of
  emptied replicas among four voters, changed nothing. The fix is the last clause above.
- The seeded test found that a second `Force` could leap to an index below the first, if every log was lost in between. The others then never
  learned of it. And in 1 seed of 2,976, a voter that had been sealed out came back empty, and nobody asked it anything, so the wait named no cause.
- Three disks from before a fourth server joined do not know of it, and went on before its dial arrived. Replicas that restart together now listen
  for 200 ms. With 350 ms, a test of twins that needs a leader 250 ms after a power cut failed 60 runs of 60. If that server is away, nothing can show the loss.

The model holds for two disks that forget in any way (1.9 million states), and for three emptied ones with witnesses (0.9 million).
Its first form, with separate steps for spreading the map and for ending a recovery, did not finish in 100 s.
