# Flat records

## The problem

Three servers spent 31% of their CPU applying the log at the peak of commitments: 26 of 84 µs. A bare model of the same protocol applies in a fraction of that.
The profile had no peak. Its largest leaf was 2% of the servers' CPU, and SHA-256, which is the one part that cannot go, was 1.1%. The rest was generated messages that were decoded, zeroed, copied, sized and encoded,
their write barriers, and some forty rules that were asked about every step and had nothing to say.

The aim was 9%, with one set of rules.

## Method

Times on a shared machine varied by a factor of two, so two steadier measures stand here.

- **Instructions.** A follower's log was recorded for each work in `test/cost`, and applied to a store under `valgrind --tool=cachegrind`. The count is for one commitment on one replica, less the same run's warm-up.
  It leaves out SHA-256, whose instructions valgrind lacks. It repeats to within 0.3%.
- **Shares.** `perf` on `tessel bench --local --action process --concurrency 8192 --subjects 100000`. SHA-256 does the same work in every build, so applying is also given as a multiple of it.

`BenchmarkLayout` reports `apply-ns/step`, for a quiet machine.

## Options

| Option | Verdict |
| --- | --- |
| A fast lane for the usual open, release and settlement, which falls back to the rules | By estimate 10,000 instructions. But it is the rules a second time, and every new rule must remember it. No. |
| Flat Go types for entries and commitments, with all rules ported to them | By estimate 3,000 fewer than what was built. Hosts and tractors share the table of transitions, and give applications the generated type, so each would convert. Not tried. |
| Flat storage, which the rules see through generated messages in memory that is used again | Chosen. |

## What each change gave

| Change | Instructions for a commitment | Allocations |
| --- | --- | --- |
| Before | 36,900 | 1.1 |
| First try: a decoder with a cursor, heads with a lazy tail, commitments as bytes, one checksum by AES | 30,100 | 0.1 |
| Strings as cursors, so that the decoder is inlined | −1,500 | |
| Each rule behind a test of whether the step concerns it, text checked by words, and no `cmp.Or` | −4,100 | |
| No lookup of an id that names its own entry | −1,000 | |
| One hash for each name, and no key hashed for the trail | −700 | |
| Heads parsed by runs of fields, and fewer probes of the maps | −600 | |
| Rules that were added meanwhile, and the buffer of rows | +200 | |
| Times decoded by words, spare records fetched ahead, lists used again, origins in registers | −600 | 0.07 |
| After | 21,800 | 0.07 |

The four after the first were measured in one build, and are told apart by function.

**The aim was missed.** Instructions fell 1.7 times. On real servers applying fell from 31% of their CPU to 19%, while the rest also shrank, and from 27 times its SHA-256 to between 16 and 20 times. Those are single profiles
on a busy machine.

The recorded logs were also timed, on six shards with the collector off, five runs of each build in turn. The machine was busy. These include [the buffer of rows](rows-that-wait.md).

| µs on one replica: median, and range | Before | After |
| --- | --- | --- |
| Step | 2.0 (1.9–2.2) | 1.7 (1.1–1.9) |
| Commitment | 8.5 (5.9–11.0) | 3.9 (3.3–5.8) |
| With a deadline | 10.7 (10.6–15.2) | 5.8 (4.9–6.8) |
| Long action | 43 (38–45) | 22 (21–41) |
| Message | 22 (17–23) | 10.6 (9.1–11.9) |
| Timer | 18 (13–20) | 11.0 (8.7–12.1) |

A plain step went from 8,400 instructions to 6,000.

The lookup of a new id went to the table in memory and to the filter of every sorted run, to learn that it is not in use. An id ends with the position of the entry that opens it, so it can be in use only if an earlier id
named a later entry. A rejected step's can, and the head counts those. Otherwise only a faulty host makes one, and from format 7 the shard records that. **A shard that had subjects before format 7 keeps the lookup**, since nothing recorded it then.

A held commitment used to be a struct of a kilobyte that knew twelve fields, and any other sent it to the tables. It is now bytes, and one with another field is held as its encoded row. Which fields are set is found
by masks that reflection makes at the start, so a new field cannot be lost.

## Wrong guesses

- **Flat storage alone would halve it.** It gave a fifth. Decoding and copying were less than they looked, since write barriers and misses of the cache were charged to them.
- **A hand-written decoder is quick by itself.** The first kept its cursor in memory and cost 53 instructions for a string, no better than the generated one. Only functions that return the rest of a string are inlined.
- **A table of fields would parse a head quicker than a switch.** It was the same. A branch-free bitmap of the fields that are set was slower than a loop.
- The generated encoder writes a oneof last. The earlier decoder expected it straight after the id, so a release that named its system was allocated.

## What stands in the way

Instructions that are left, for a commitment's two entries:

| Work | Instructions |
| --- | --- |
| The table of transitions, and its records: opened, copied, flattened, weighed and noted in the trail | 5,200 |
| Decoding into generated messages, with their zeroing | 2,900 |
| The order of a step's rules, and the window | 2,700 |
| Heads: parsed, encoded and copied | 2,500 |
| Prints and checksums | 2,400 |
| Hash maps and prefetches | 1,900 |
| Checks of form | 1,400 |
| The journal's table, and lanes | 1,400 |
| Copies and the rest | 1,400 |

No function has over 5%. These are the steps that are left:

1. Flat types for the rules themselves, as above, for about 3,000. Do it together with the host's records, which pay the same.
2. Heads as fixed words in the cache. That saves 1,400, but makes a cached head half as large again, and was left for that reason.
3. A profile-guided build. With the profile of this very log it gave 5% fewer instructions, and took three minutes to compile, so none is kept.

[The records now have packages of their own](walls-in-the-shard.md), and the rules do not. `rowWriter` is now the one door to the tables, with no wrappers behind it, so `rows.go`, `recent.go`, `row_sums.go`, `trail.go` and `layout.go` are the place to begin. That exports `rowKey`, which nearly every file uses.
