# Work that is pending at an abandonment is an echo

**The problem.** After `server abandon`, what is left looks just as if the lost steps had never been taken. So a timer fired again, and the crane lifted again under another key.
Version 4 stated that as a limit. It was shown on real processes, with three servers, a worker and three tractors:

| Pending in the surviving copy, and done in the lost steps | Lifts, version 4 | Version 5 |
| --- | --- | --- |
| A timer or an unreleased commitment, on a server | 2 each | 1, and in doubt |
| A message or a queued request, on a worker | 2 each | 1, and in doubt |
| Each of those four, on a tractor | 2 each | 1, and in doubt |
| A tractor's unsynced step, whose request a server ran after a takeover | 2 | 1, and in doubt; the step is kept |

Version 4 had three reasons not to take over the restore's rule. A tractor's next step would be refused for lacking the echo. A survivor often has every step, and would pay in rulings.
And retries would still run again. Each has its answer below. `spec/pending.pml` came first: it fails as version 4 does, and with each of seven rules left out.
The options that were not taken were weighed on paper, and none was built.

## How the shard learns of it

| Option | Verdict |
| --- | --- |
| It sees a higher count of forcings in a batch | After the finish it cannot tell an abandonment of last year from one just now, and it hears neither the proof nor the operator. |
| The new leader proposes a command | A crash in between loses it. |
| One more entry, applied in the write that forces the shard | Taken. The other replicas get it in their copies. |

The echo needs a start, which no row had. The row of the shard's clock now also has the last batch's wall clock, so that costs no further write.

## Marking in bounded batches

A restore marks everything in one call, before any replica runs. Here the same functions run for a few subjects in each batch, from a cursor in the shard's row. A second abandonment begins again, and marking twice does no harm.

Marking a subject when it is first touched would have let the shard serve at once. But every command, query and courier would have to check, and a far-off timer would be missing from `end-echo --all`.
So the leader's tenure simply does not begin until the marking is over. One shard with 200,000 subjects, each with a timer and a commitment, took 6.6 s in 587 batches, the longest 43 ms. That was one run of the store alone, on a busy machine.

## A tractor's steps

Its copies of the work bear no mark, and its unsynced steps may even release a commitment, under a lease that still runs.

| Option | Verdict |
| --- | --- |
| Reject them, as a restore does | A certain loss for a possible repeat. |
| Mark its commitments, and judge its steps leniently | Each guard would need a second form. A release of an echo counts as a repeat, so the hand-back that follows is refused. |
| Judge its commitments as it has them, and mark them when its chain ends | Taken. No rule of a commitment changes. Its timers and messages are marked as they are saved. |

Every answer to such a step has the tractor wait a whole lease, and it gets no renewal. It then gives its chain up, and takes a base that has the marks.
That wait must also come with a repeated upload after another holder has begun, since the first answer may have been lost. So the subject's row keeps the last stale epoch.

A reboot begins an epoch too, and must not pass for a new base. A field in `Begin` would say so, but tractors of version 4 would never set it. So a base skips epochs, which they obey already.
One of version 4 notices only at its next renewal. One of version 5 is woken, and forwards requests until its upload has caught up, or a busy one would stay stale for good.

**What was left.** At format 5 a kept step may cancel as unstarted what a server did in the lost steps. Its unclaim is dropped, so the key stays used. Format 6 [rejects such a step](bugs/a-stale-step-cancelled-what-lost-steps-ran.md).

## Who is spared

A step is saved on at least three of a group's five servers. So a replica and both witnesses know how far the log went, and if the kept log reaches that, nothing is marked.
The replica must not have restarted: three servers with old disks, which an earlier abandonment gave up, would otherwise prove it too. A site of three has no proof, so there is `--nothing-lost`.
That is not believed if a server knows of a lost entry.

## Two more ways to a second lift

- **A delivery that its sender had not recorded.** The sender's shard may be sound, so its outbox is not marked. A parcel now has the time of its saving, and a receiver that lost steps makes an echo of any from before.
  The cost is that all which waited for the stuck shard is in doubt, since nothing shows when the lost history ended.
- **A retry.** Version 4 [held a tractor's new messages](bugs/a-tractors-new-message-is-held.md) in case they were a retry's. The retry itself is now refused, if it is dated or the tractor remembers its id.
  The shard judges the date, and not the gateway as after a restore, since a retry may be waiting there while the shard is forced.
  The Go client dated its retries by the site's era, which no abandonment changes. Taken at face value, that would have refused every later retry. So the era itself counts as no date, and the client now gives a later time: that of the last abandonment that it has heard of.
  At first it did so only if its link told it one, and a docked tractor told none. A model's test run on real processes had the crane lift twice that way. A date that is too early is safe, so the client always gives one, and a refusal corrects it.

**A wrong guess.** A tractor first took its requests past the base's head for the lost ones. But after a rejection a server holds the subject for a moment, and uses those positions again. It now takes all that the base does not bring back.

## What the first version missed

A model's test runs on real processes found two more things that a restore does.

- **Epochs went back**, so a crane that fences by them refused every new lift. The skip that tells a base from a reboot now holds for every host, and is one epoch for each 16 ms of the lost time.
  A restore's floor would not do, since it is also the site's era, and an epoch that large reads as a restore. That was [a wrong guess](epochs-after-a-loss.md).
- **A takeover did not wait** for a release that only the lost steps held. The marking now sets the restore's barrier for each tractor that holds its subject.

[One fault is left](bugs/a-kept-unsaved-steps-message-is-dropped.md).

## Checks

The seeded days had never lost a saved step. One in four now ends with abandonments under load. With the marking switched off, 8 of 12 such days failed.
