# What a key costs

## Problem

With [two entries](keys-in-two-entries.md), a keyed commitment still cost 1.75 times a plain one, and nobody knew where. These are profiles of three servers of four cores on one quiet machine, with 4,096 requests in flight: 103,000 plain commitments a second at 94 µs, and 61,000 keyed ones at 165.

| The further µs, over three replicas | | What it was |
| --- | --- | --- |
| Granting | 7.3 | 4.8 went to looking for two rows in each live generation, in memory and on disk. Nearly none is there. |
| Trying the sealed keys' filters | 2.8; about 7 after 40 s | Two rows in each of up to a dozen filters, one miss of the cache after another |
| Sealing keys | 7.9; about 10 after 40 s | 2.1 was making four small files for each generation. Merging digests comes later. |
| The claim in its outbox and its relay | 6.3 | |
| The row that lists a commitment by its key | 2.3 | |
| The host | 8.0 | A third turn, for the grant, and a larger second entry |
| Links, Raft, the scheduler and new goroutines' stacks | 16 | 2,200 batches of claims and 900 questions a second from each server, each of about ten claims |
| Standbys | 4.8 | The plain run was fast enough to turn them off. |
| The same code on longer entries and colder caches | 16 | |

The least that a key needs is one row written, hashed and sealed on each replica, and one more round: 4 µs in [the bare model](where-a-commitment-goes.md).

## Bounds

One build with switches, two runs each in turn, in µs. The builds without a confirmation are wrong, and only show what could be gained.

| | µs | p99, ms |
| --- | --- | --- |
| As it was | 149, 158 | 145, 153 |
| No confirmation | 135, 145 | 127, 127 |
| Claims in a queue apart from steps | 148, 154 | 301, 128 |
| That, and only one follower is asked | 152, 151 | 241, 203 |
| Those, and six batches under way in place of two | 151, 149 | 180, 261 |
| Those, and one batch under way | 142, 148 | 111, 115 |

I had guessed that small batches were a quarter of the cost, from a profile on two cores for each server. At full speed they are under a tenth: the same number of rounds carries three times as much.

## What was built

| Change | Why this way |
| --- | --- |
| A filter of the live keys | The plan was a flat table in place of their rows. But checkpoints, copies, backups, comparisons and listings all read those rows, and the lookups were most of the cost. The filter has a fixed size, covers only generations that began since the machine was opened, and is never stored. |
| A batch's filters are fetched together | It needs no change of format. Half the probes are for a denial's row. They could go if every such row had an owner's beside it, which rows from before format 7 do not promise. |
| One follower confirms, with no goroutine at either end | The other goes on applying lazily. If the first is 15 ms late, both are asked as before, and the one that answers is asked first from then on. |
| Claims have their own queue, and a small batch waits for the one before | The best row above. A plain step no longer waits behind a confirmation. |
| A claim's names share a block, and its list is used again | |
| A busy shard's generation grows to three times the size | A third of the files and write-backs, and nearly one level of merging fewer. A rebuilt server copies more live rows. |

The changes were not timed one by one in whole runs, since each is worth less than the noise. These are each one's own part of two profiles by HTTP, on busy cores, in µs. The second build has others' work too, and decoding an entry, which nobody changed, fell from 3.1 to 2.6. So take a sixth off each gain.

| | Before | After |
| --- | --- | --- |
| Granting, with the filter | 5.6 | 2.6 |
| Asking and giving opinions | 4.0 | 1.6 |
| Writing to links | 7.2 | 4.3 |
| The claim in its outbox | 6.1 | 3.5 |
| The row that lists it | 3.5 | 2.1 |
| Reading a call's reply | 7.7 | 4.4 |

Fetching the sealed keys' filters together was timed by `BenchmarkSealingKeys`: a claim took 1,591 and 2,735 ns before, and 1,499 and 2,246 after, on busy cores. Larger generations were not timed by themselves.

## In all

`tessel bench --local --server-cores 4 --subjects 100000 --concurrency 4096 --warmup 2s --keys`, in turn with version 6, and with all other work on this version. No run had an error, a doubt or a wrong answer.
The machine's host withheld cores: 88, 57 and 19 s in this version's three rounds, and 1, 15 and 24 s in version 6's.

| | Thousands a second | µs | Version 6: thousands a second | µs |
| --- | --- | --- | --- | --- |
| In the process, held for 40 s | 65 | 145 | 56 | 181 |
| For 10 s | 72, 80 | 133, 117 | 46, 52 | 206, 181 |
| By HTTP, for 8 s | 48, 40, 57 | 197, 237, 174 | 41, 34, 33 | 256, 295, 291 |

**The aims are missed:** 1.5 times version 6 in short runs and 1.2 in the long one, where 2.4 was wanted, and 1.2 to 1.7 by HTTP, where twice was. Larger generations put more of the sealing outside a short run, so trust the long one, though it had the most cores withheld.

Next, in this order:

1. Hold a peak for 40 s on a machine that withholds nothing, with a profile.
2. Keep a live generation's rows out of checkpoints, which sort and write them only for sealing to read them back.
3. Start the call from the grant, with no turn of its subject.
4. Send grants to workers, and name the loss in an early release.

## The HTTP call

A call cost 33 µs more than one in the process. 18 of them are the kernel's write and read, which on one machine include the target's end of the connection. 1.6 is the peek for a goodbye, and 1.4 the proof of delivery.
The first read nearly always found nothing, so the sender now waits for the poller first. The peek and the write had to move inside that wait, since the poller forgets what came before it.

The proof of delivery could be skipped for a request that fits one segment. That rests on the path's segment size, and on no target answering unasked, so it stays. Fewer calls into the kernel would take several calls in one request.

## Waiting for a settlement elsewhere

`watchSettlements` had taken 18% of one slow run, after a change of leader. It takes 13% of every run whose subjects are on workers, since the caller's server then never hosts them.
The leader looks at each commitment twice. The first look wrote back a record that would never have had rows, and the second folded the journal.
Both now come from the machine's memory, which keeps the last few thousand settlements while anyone looks. With keys on two workers that gave 397 and 415 µs, from 490 and 469; without keys 189 and 218, from 246 and 244.

Its test found that the record of a loss kept texts that pointed into their batch, since a generated clone shares strings. Nothing reused that memory yet.

## A shard that has had a loss

Its keys took three entries for good. After a restore they now take two again, once the loss is closed: a claim bears its era, and the restore can have lost no grant of a later one.
No claim says whether it came after an abandonment or a write-off of keys, so those shards still take three. Two ways out were weighed, and neither was built.

- Trust its rows again once the loss is closed and swept. `spec/early.pml` has that as a planted bug: two commitments are in doubt under one key, the sweep gives it to one, and the other's denial passes for proof that its call never started.
- Let its first grants start calls, but give no proof. That is safe, but each later crash would leave about twice the doubts, which an operator may have to rule on.

The sound way is for an early release to record which loss its key's shard last named, and to believe only a proof that names the same. That needs a field in the release and in the verdict.
