# Checking promises from a record alone

## The problem

A run's verdict must not depend on the code that it judges, and 20 million events must be checked in under a
minute and 4 GiB. At 200 bytes each the payloads alone come to 4 GB, so the journals cannot be held in memory.

## What was chosen

**Steps name themselves.** Each payload starts with its subject, stream and sequence, and so does each commitment's
data. Request ids would have tied entries to requests too, but the client library may choose those, and they would
need a hash table. With dense numbers a step is a 56-byte row in an array. The callers' parts are read twice, first
only to count, so those arrays never grow.

**Each subject has its own Poisson process.** One process for a whole stream, with a Zipf draw for each step, would
make every tractor generate the fleet's traffic to find its own. As it is, any split of the subjects gives the same steps.
The heap that merges them costs 430 ns a step with 200,000 subjects.

**Journals stream past the table.** The audit stores raw entries, and the checker hashes them itself. Having the auditor
store digests would make records much smaller, but then the record could not show a broken chain.

**The subject replies with its running hash.** The checker recomputes it from the journal, so a bad snapshot or
restore shows in the next reply, with no need to read state.

**A process that may be killed writes without a buffer.** Otherwise a kill could lose the note that a step was sent,
and its event would look invented.

**Journals are audited before commitments are listed.** The audit is not atomic. In this order the list can only be
ahead of the journal, so whatever the journal settled must match exactly. At first a commitment listed as settled
was believed while its journal had it open. Now a subject that still owes something is listed by itself, and its journal
read on, until the journal has not grown. List and journal then show one moment, and must agree.

## What went wrong

The first rules for recording let a caller note a silent attempt as a failed connection. A failed connection excuses
a request, so a server that dropped requests would have passed. Now only a broken connection counts. In the same way,
"not found" would have passed as the refusal of a queued request, so that refusal must be an entry in the journal.

The first measurement was close to the memory limit. Decoding entries makes garbage, and by default Go lets the heap
reach twice what is live. The checker now collects at 20% growth when a record has over 2 million steps.

| 20 million events | 2 cores | 8 cores | peak memory |
| --- | --- | --- | --- |
| default collector | 31.9 s | 16.5 s | 3,615 MiB |
| collect at 20% | 38.7 s | 18.3 s | 2,202 MiB |

Each figure is one run, on a 32-core machine with a load average of 30 to 55, so the times are rough. With the
two rules of the next section it took 38.2 s and 18.2 s, in 2,195 MiB, at a load average of about 35.
A second run, beside other tests and at 40, took 47.2 s and 21.9 s, in 2,307 MiB.

## Planted bugs

A checker that never fails proves nothing. Each of these bugs was put into a scratch copy of the runtime, and run with
`tessel-sim run` on real processes. Each run below exited 2, and its scenario exits 0 without the bug.

| bug | how it was planted | scenario in `scenarios/short` | promise broken, and how often |
| --- | --- | --- | --- |
| Acknowledge before the flush | The log reports a batch as flushed between its write and its `fdatasync`. | `lost-writes` | `saved-once`, in 6 runs of 6 |
| Skip the fence | The shard takes any entry that extends the head, whoever wrote it, unless it begins an epoch. | `operator` | `one-writer`, 401 |
| Send an in-doubt action again | The host calls `Do` where it should call `Check`. | `kill` | `at-most-once`, 17 |
| Lose a commitment | The shard deletes a commitment's rows when a step puts it in doubt. | `kill` | `commitments`, 16 |
| Serve a stale read | A leader answers without asking a quorum whether it still leads. | `partial-cut` | `readers`, 15 |
| Drop a queued request | The shard answers "queued" and stores nothing. | `kill` | `answered`, 48 |
| Run a repeat twice | The shard forgets ids that the caller chose. | `kill` | `saved-once`, 2,309; `true-results`, 937 |
| Act before the release is saved | The host starts the action as it submits the step. | `stall` | `at-most-once`, 30 |
| Skip the restart rule | A replica waits for no answers, and has no floor. | `forgotten-writes` | `saved-once`, 2,861, and three more promises |

`internal/sim/checker/testdata` keeps one subject's part of a real record for each. Those of the fence, the stale read and the
early action are from runs with less load, to keep them small.

Four of the nine needed something new.

**The early acknowledgement passed `lost-writes`.** A flush took 0.15 ms, and a step is lost only if no server has it.
With flushes slowed by 100 ms before one power cut it passed again, and with 160 ms it was caught in one run of two.
Probably the servers' flushes must line up, or the restart rule recovers the step from the one that has it.
The scenario now has four slow power cuts, each at another point of the flush.

**The skipped restart rule passed `old-disk` and `empty-disk`.** Neither leaves a forgetful server alone with one that is
behind. `forgotten-writes` does.

**A skipped fence leaves a tidy journal.** The hash chain still stops a stale host once its successor has written. Until
then it just goes on under its old epoch. So the record now notes when each takeover was accepted, and a step sent after
that must be in a later epoch. An automatic fence has no such moment that a caller can see: the same bug passes `pause`.
The shard's own tests do fail with it.

**An early action leaves a tidy journal too,** if its release is saved a moment later. The outside system could read the
commitment before each action, but that adds load to the run that is being measured. The readers' plain reads already
serve: one that begins after an action must show its release. This covers only subjects that have readers, and needs a slow disk.

## Two figures that needed a reading

An on-board step made just before a cut cannot be saved until the cut ends. Counting that whole wait would fail every
`max`, and dropping the step would hide a slow save. Its wait stops at the cut, and `sync` takes over.

Time away, read literally, is long for any subject that nobody calls for a while. So a subject that was idle for longer
than its first step then waited counts only that wait. With very light traffic this understates an outage.
