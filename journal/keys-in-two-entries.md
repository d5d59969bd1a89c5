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
A shard that has ever had a loss calls no grant the first, so its keys take three entries for good. After the sweep its rows are whole again but for lost history; trusting them then was not tried. [Later](what-a-key-costs.md#a-shard-that-has-had-a-loss), restored shards got two back.

## What went wrong

The first build gained nothing: 259 µs against 255, at 2.7 entries. Counters showed a third of the early releases handed back after their grants. A lease is three times the slowest save, counted from the release, and the claim had used it up.
Each call then waited for a `Confirm`, the queue behind it went stale, and the destination lost its earned slots. The wait for a grant now counts as two saves.

The verdict's new field was at first not advisory, so a finished site hid every verdict from a tractor of version 6, whose keyed commitments then waited for ever. A record of a roll showed it (`shard.TestAHostOfVersionSixIsGivenTheVerdictOnItsKey`).
Such a tractor [could also inherit an early release](bugs/an-old-tractor-inherited-an-early-release.md).

The promise checker took a keyed commitment that was cancelled unasked for a loser only if it had never been released. Seven of thirty seeded days failed on that. It now also allows one release, in the opening entry, if no entry records a grant. That its action never started is checked as before.

## Around the confirmation

With two entries a profile still showed little work on keys, and everything else at twice its plain cost. I read two causes in the code, and built a cure for each.

- A batch of claims shares its server's queue for that shard with steps, and answers leave that queue in order. So a step waits for the confirmation of the claims before it. *Apart:* claims get a queue of their own.
- Each batch has both followers apply at once, where they would gather 32 KiB first. *Gathered:* a leader has one question open at a time, and puts it to one follower unless that is 10 ms late.

Neither showed a gain, and the build with neither was the best, so both were taken out again. They are in the commit "Keep the confirming of grants out of the way of steps".
My guess is that the shared queue makes batches larger. What it costs plain steps that run beside keyed work was not measured.

A new shard also waited for its first checkpoint before it began a generation of keys, and then moved all its rows there one by one: 5.5% of a short run. Its first grant now does.

A claim now stays in its outbox until the outcome's step, and a subject may have 256 releases for one destination. So the bound on one subject's unwritten claims went from 128 to 512, or a busy subject would write them all as rows. The shard's bound of 4,096 is the same. `shard.TestABacklogOfClaimsIsWritten` opens 600 in place of 200, to pass the new bound. It was not timed by itself.

## Numbers

`tessel bench --local --server-cores 4 --warmup 3s --seed 4177 --concurrency 16384 --keys --action process`, or `http`, on a quiet machine of 32 cores, three runs in turn. No run had an error, a doubt or a wrong answer.

| Build | Seconds | Thousands a second | µs each | p99, ms |
| --- | --- | --- | --- | --- |
| Version 6 | 16 | 50, 53, 43 | 209, 191, 235 | 1,065, 778, 1,352 |
| Two entries, apart and gathered | 16 | 63, 54, 66 | 167, 190, 158 | 1,065, 1,114, 709 |
| Three entries, apart and gathered | 8 | 66, 55, 66 | 157, 190, 157 | 782, 918, 729 |
| Two entries, apart | 8 | 71, 64, 47 | 147, 161, 217 | 618, 897, 778 |
| **Two entries, as kept** | 8 | 70, 73, 80 | 149, 140, 130 | 696, 733, 610 |
| By HTTP: version 6 | 8 | 39, 40, 36 | 267, 261, 282 | 1,147, 1,073, 1,294 |
| By HTTP: two entries, apart and gathered | 8 | 55, 51, 56 | 196, 209, 188 | 791, 602, 791 |

**The aims are missed:** 1.25 times version 6 in runs of equal length where 2.4 was wanted, and 1.4 times by HTTP where twice was. The build that was kept has only short runs, which leave out most sealing.
No two rows differ only in the entries, so **their own gain in rate is not shown**, and the rise over version 6 includes all other work on this version. The counts are sure: 3.11 entries to 2.04, five rounds to four, and one flush in series fewer.

## What stands in the way

Three profiles of 5 s from the second row: applying 17 to 23%, the host's turns 9 to 16%, checkpoints 7 to 10%, allocating 7 to 12%, and sealing keys 2 to 5%. Deciding, carrying and recording claims together are under 8%. There were 2.0 to 2.1 entries and 4 rows for each commitment, where `test/cost` has 2.4.
In the slowest run 18% went to `watchSettlements`, which asks the shard for a settlement that the caller's host may not see, as after a change of leader. That is the likely cause of the spread.

Next, in this order:

1. Count the changes of leader in each run, and stop them. Until then no change under a fifth can be told from noise.
2. Profile keyed and plain commitments side by side on a quiet machine. Keyed ones cost about twice as much in code that they share, which points to smaller batches.
3. Make a lone claim part of its commitment's flat record. It is now copied and looked up by itself on each replica, and written with that record at each checkpoint.
4. Let a shard call grants the first again once its loss is closed and swept.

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
