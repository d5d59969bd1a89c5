# A keyed commitment in two entries

## Problem

A commitment with a chosen key cost over twice a plain one. It took three entries (open; grant and release; settle), and five rounds in series: those three, the claim, and the second replica's confirmation.

## Options

| Option | Outcome |
| --- | --- |
| Claim before the opening step, or beside it | Two rounds. A step that is never saved would leave a key held by no commitment, and only its subject's journal could say so. Not built. |
| Release in the opening step, and doubt every such release after a crash | The doubts of a crash would grow by the claim's two rounds, and with no check each needs an operator. |
| The same, and a successor asks the key's shard to refuse the old run's claim | A new command, and a new row for each such claim. |
| The same, and only the claim's *first grant* starts a call | Chosen. No new command, row, phase or field of the record. |

A claim finds its key free once. Whoever gets that answer has a token, and spends it in one of two ways: the host starts the call, or the verdict goes to the inbox marked `unstarted`. A successor's courier sends the claim again anyway.
If it is first, the old run's claim can no longer be, and the successor hands the release back and goes on. So the doubts begin when the key is taken, which is a round before the call, as the release was before.
A denial by a rival's holding is proof too. A denial after an import is not, since an import takes a key from its holder.

`spec/early.pml` came first, with ten planted bugs. It is a file of its own, since `keys.pml` has 21 million states and this one under a thousand.

- I first let only a batch's grant start a call. The model showed that being first is all that matters, so a claim that goes alone, as after a false hit in the filters of sealed keys, takes two entries too.
- A denial with no proof cannot settle a commitment that has a release. If it were only dropped, a later hand-back would leave the commitment waiting for a claim that is gone. It marks it as unwanted.
- After an abandonment the sweep passed over commitments that await their keys. One that was released early may be running. The sweep now waits until its host records the grant or hands it back, which takes at most a second, and claims for one that is in doubt, after those that surely had the key.
  If two are in doubt under one key, either may get it, and the operator's list of used keys is what stops a repeat.

**When it is used.** An early release holds a slot while it waits. So a host makes one only once first grants have come to it, for the subject's shard and from the key's. A worker never does. A release that has waited a second is handed back, and stops further ones until that shard grants again.
A shard that has ever had a loss calls no grant the first, so its keys take three entries for good. After the sweep its rows are whole again but for lost history; trusting them then was not tried.

## What went wrong

The first build gained nothing: 259 µs against 255, at 2.7 entries. Counters showed a third of the early releases handed back after their grants. A lease is three times the slowest save, counted from the release, and the claim had used it up.
Each call then waited for a `Confirm`, the queue behind it went stale, and the destination lost its earned slots. The wait for a grant now counts as two saves.

The verdict's new field was at first not advisory, so a finished site hid every verdict from a tractor of version 6, whose keyed commitments then waited for ever. A record of a roll showed it (`shard.TestAHostOfVersionSixIsGivenTheVerdictOnItsKey`).
Such a tractor that inherits an early release from a crashed server ignores the proof, and keeps the doubt. If the key is denied, it cannot record that, and the subject must be taken over. That was read, and not tried.

The promise checker took a keyed commitment that was cancelled unasked for a loser only if it had never been released. Seven of thirty seeded days failed on that. It now also allows one release, in the opening entry, if no entry records a grant. That its action never started is checked as before.

## Around the confirmation

With two entries a profile still showed little work on keys, and everything else at twice its plain cost. Two causes were found by reading.

- A batch of claims shared its server's queue for that shard with steps, and answers leave that queue in order. So every step waited for the confirmation of the claims before it. Claims now have a queue of their own.
- Each batch had both followers apply at once, where they would gather 32 KiB first. Now a leader has one question open at a time, which covers all that was granted meanwhile. It goes to the follower that last agreed, and to the other after 10 ms.

A new shard also waited for its first checkpoint before it began a generation of keys, and then moved all its rows there one by one: 5.5% of a short run. Its first grant now does.

## Beside the other features

| With | Test |
| --- | --- |
| A failover | `host.TestASuccessorThatFindsTheKeyFreeCarriesTheCommitmentOut`, `host.TestASuccessorDoubtsAnEarlyReleaseThatMayHaveBeenGranted`, the seeded days |
| A move or drain | The seeded days. A hand-over withdraws it like any release. |
| A tractor, a dock, a takeover | The shard refuses a tractor's early release. One that takes a subject back reads the verdict from its inbox, as in `host.TestAnEarlyReleaseTakesItsGrantFromTheInbox`. |
| A restore | It becomes an echo, for which no verdict is proof. `backup.TestEpochsRiseAndKeysStayUniqueThroughAnyRestores` |
| An abandonment | `backup.TestAKeyStaysWithACallWhoseGrantNoEntryRecords`, `host.TestACallWhoseKeyIsTakenAwayIsNotCalledUnstarted` |
| Retiring | It is unsettled, and its claim is in the outbox, so both rules hold as they were. |
| A parked or hung handler | Its slot counts as a release that is not yet saved, which the executor stops counting after 200 ms. |
| A full inbox | A grant that starts a call needs no inbox. The others are as before. |
| Another site | Keys stay within a site. A guest gets no direct grant. |
| An unfinished upgrade | No grant is called the first before format 7, and the shard refuses the release. |
| Sealed, archived and expired history | The same lookups decide whether a key is free. |
| TypeScript | Its performers are called by the same attempt. |
