# Claims in batches

## Problem

A chosen key nearly doubled a commitment's cost. In a profile of 186 µs for each:

| Work | Share |
| --- | --- |
| The courier, which pinned a snapshot to read each claim, and another to find its queue empty | 5.8% |
| The claim's two rows in the outbox, written, read and deleted on each replica | 5.5% |
| The key's shard, with a command and a receipt for each claim | 4.3% |

Each claim also had its own frame, answer and garbage. The rest of the difference is the third journal entry, which records the grant and the release.

## What was done

1. **The courier is handed each new claim** by the batch that saved it. It is also told of whatever joins that queue, so it can forget the queue unread. This needs no new format.
   `spec/keys.pml` now asserts that nothing waits unknown to its courier, and fails if an unclaim behind a claim goes untold, as it used to.
   With both subjects' couriers it had 52 million states. One is enough, and has 21 million.
2. **A claim that is alone in its queue is [deferred](writing-rows-back.md).** Anything else that comes to the queue writes it first, so there is one set of rules.
3. **One command carries many claims**, from all the shards that a server leads. By pairs of shards, 24 by 24, batches would have held one or two.
   Two are under way to each shard, and the next gathers meanwhile, so no claim waits for a clock.
   A batch only takes free keys. Any other claim goes again the old way, which has the holder's word and the denial. So a duplicate key costs one more round than it did.
4. Unwritten claims are found by the subject's print, and fetched ahead.

## Numbers

`tessel bench --local --server-cores 2 --concurrency 8192 --warmup 3s --duration 10s --action process --keys`, four loads side by side on 32 cores, in µs of CPU for each commitment. No answer was wrong.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Version 4 (mean of two) | 252 | 230 | 204 |
| Before these steps, with rows written back | 239 | 208 | 185 |
| 1. No reads | 223 | 198 | 185 |
| 2. No rows | 219 | 185 | 157 |
| 3. Batches, on a build that also has the host's batches and folds commitments | 259 | 174 | 152 |
| And sweeps write less, 20 s later | 199 | 163 | 180 |
| 4. Fetched ahead, beside that | 196 | 166 | 156 |

The machine was short of its cores in run 1, where step 3's p99 was 2 s. By medians of the differences, step 1 gains 10 µs, step 2 gains 13, and step 4 gains 3, which is within the noise.
**Step 3's own gain is not shown:** it is at most 11. In a profile the key's shard fell from 4.3% to 2.6%. Decoding grants and releases without allocating came later, and was not timed.

The rate rose from 20,100, 21,300 and 24,000 a second to 23,600, 28,400 and 29,600. That is a quarter more, where twice as many were wanted.

## What is left

Shares of one profile afterwards, with one core for each server, on a busy machine.

| Work | Share |
| --- | --- |
| Claims: outbox, courier and the key's shard | 7% |
| Applying: decoding and fetching ahead | 6% |
| Applying: checks of form and rules | 6% |
| Applying: the commitment's record | 5% |
| Applying: heads, lanes and appending | 4% |
| The host | 16% |
| Standbys and weighing | 10% |
| Raft, links and the log | 14% |
| Checkpoints and tapes | 7% |
| The collector | 6% |

A keyed commitment is nine applications of an entry, and each takes 3 to 5 µs. Hashing, which cannot be avoided, is under 2% of all CPU.
With a hash, one copy and three misses of the cache, an application should take about 0.5 µs (an estimate). No one function holds that gap.
It is spread over decoding and copying protobuf messages, and would take a flat entry and a flat record.

Two more steps were considered, and not built.

- **Merging the denials into the owners' table** saves one of two lookups. Fetched ahead, both together are 0.6%, and sites with old denials would still need both.
- **Claiming before the opening step** would remove the third entry, which is now most of a key's cost. But the subject would wait a round in the middle of a step,
  and a step that is never saved would leave a key held by a commitment that does not exist.
