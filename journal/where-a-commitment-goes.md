# Where a commitment's CPU goes

**Problem.** [Writing back](writing-rows-back.md), folding, [claims](claims-in-batches.md) and [the host's batches](the-host-in-batches.md) were each measured alone.
Together they were expected to take a commitment from 94 µs to 45. It took 71. Either something was undoing them, or the cost lay elsewhere.

**Method.** `tessel bench --local --server-cores 1 --concurrency 4096`, on a disk, with all three servers profiled for 20 s once the subjects existed.
The machine had up to nine runnable threads for each core. One core a server also makes batches small and the collector's share large.

## Nothing undoes them

A throw-away build counted, for 16 s on each replica. That span included the making of some subjects.

| | In process | With keys |
| --- | --- | --- |
| Commitments opened | 392,000 | 242,000 |
| Those that ever had rows | 1.6 to 1.8% | 4.0 to 4.5% |
| Those that kept rows | None | 73, in a run with five fences |
| Entries for each | 2.1 | 3.0 |
| Commands in a batch; claims in a command | 45 | 28; 7 |
| Grants that went through the inbox | | 0.25% |
| Write-backs of everything: for checkpoints, digests and queries | 37, 48, 0 | 39, 48, up to 7 |
| Write-backs for one subject or lane | None | Up to 1,900 |
| Rows that checkpoints took: of open commitments and their claims | 12,000 | 28,000 |
| Of subjects; of lanes | 193,000; 18,000 | 170,000; 13,000 |
| Of signposts, tags and keys | 194,000 | 535,000 |

Sweeps had only the pending index written, 20 to 30 times a second. A checkpoint is now mostly journals and heads. With 200,000 subjects, one step in four still ends in a subject's row.

## The profile

Percent of all samples, one profile each, before and after the changes below. The collector and allocating are taken out of the other rows.

| Work | In process | With keys | Plain step |
| --- | --- | --- | --- |
| The collector, with its write barriers | 11.2, 9.6 | 11.6, 8.7 | 11.2, 9.0 |
| Allocating | 8.1, 7.8 | 9.2, 7.8 | 8.8, 7.5 |
| Applying: decoding, hashing and fetching ahead | 7.5, 7.4 | 5.7, 7.2 | 6.4, 6.5 |
| Applying: checks of form | 2.5, 1.6 | 2.1, 1.7 | 1.7, 1.8 |
| Applying: the commitment's rules and record | 9.3, 10.1 | 8.4, 8.1 | |
| Applying: heads, lanes, appending and the rest | 9.3, 9.8 | 8.4, 10.1 | 7.8, 9.1 |
| Claims | | 7.8, 8.2 | |
| The host: deciding and proposing | 10.5, 11.4 | 9.2, 10.3 | 12.1, 12.4 |
| The host: landing steps, and calling | 6.6, 6.7 | 5.0, 5.3 | 2.6, 3.3 |
| Gateway and dispatch | 3.7, 4.2 | 3.8, 3.6 | 6.4, 5.9 |
| Raft, links and the log | 9.4, 11.3 | 10.9, 12.1 | 13.6, 15.2 |
| Checkpoints | 6.7, 6.9 | 5.9, 6.1 | 7.4, 8.7 |
| Sealing and merges | 3.1, 1.1 | 0.5, 0.4 | 3.0, 4.1 |
| Standbys | 5.1, 2.9 | 4.1, 3.3 | 7.0, 5.0 |
| Weighing, and standbys' files | 2.5, 2.7 | 1.4, 1.8 | 5.5, 5.4 |
| Digests, sweeps and queries | 2.3, 3.7 | 3.4, 2.4 | 3.1, 2.6 |
| Other | 2.2, 2.7 | 2.8, 2.7 | 3.3, 3.4 |
| **KB allocated for each, over three servers** | 15.0, 12.5 | 26.3, 18.5 | 7.8, 5.0 |
| µs for each; the machine was much busier for the second | 71, 79 | 130, 120 | 32, 29 |

## What was removed

Each is too small to show in a total here. So its gain is that of its own code in those profiles, which is good to about 0.3 points.

| Change | Its share of CPU, % | Garbage |
| --- | --- | --- |
| Standbys take the replica's hashes, and fetch commands ahead | 5.3 to 3.0; plain steps 7.7 to 5.3 | 32 bytes more for each command |
| Proposals are encoded into the engine's memory, since Raft copies them | 0.7 to 0.1 | 0.7 KB less a commitment |
| Standbys' files are rewritten in place | 1.3 to 0.7; plain steps 3.3 to 1.9 | 0.7 KB less |
| Batches are recycled, and entries fetched before decoding | 0.9 to 0.4 | |
| Ids are checked in one pass | 1.1 to 0.6 | |
| Checkpoints' lists and indexes are recycled, and sized after the write-back | None | 1.5 KB less |
| Claims are decoded into recycled lists | 0.7 to 0.6, which is noise | 0.4 KB less |

The pools cost 20 to 80 MB of a server's peak of 830. They empty after two collections without use.

For totals, both builds ran on the same cores at the same time, which itself costs a third more. No answer was wrong.

| µs, three pairs | Before | After |
| --- | --- | --- |
| In process | 94, 113, 94 | 83, 96, 89 |
| With keys | 163, 190, 197 | 151, 190, 192 |
| Plain steps | 29.6, 57.7, 31.8 | 33.1, 53.3, 28.4 |
| In process, with suspicion as shipped | 107, 100, 130 | 95, 92, 198 |
| The same, before standbys' files and the growth of lists were changed | 103, 105, 94 | 109, 120, 97 |
| One build beside itself | 74 | 80 |

**With suspicion as shipped, four pairs of six are worse.** Starved servers suspect each other, and each move loads thousands of subjects. That may be why, but it was not shown.
The other rows, and the second profiles, are of builds that suspect nobody for 10 s. The profiles suggest a gain of about 6%. That is within the noise of a pair, so it wants a quiet machine.

## Wrong guesses

- That some reader still wrote most commitments back. None does.
- That reading heads and sorting rows for scans were large. The first profile had begun while subjects were still being made.
- That recycled memory would make a checkpoint itself faster. Only the collector gained.
- That a profile-guided build would suit so flat a profile. It gave 104, 94 and 126 µs beside 96, 103 and 99, in runs too noisy to rule a small gain out.

## The roofline

What cannot go, over three servers, with the shares of these profiles taken of 70 µs:

| | µs |
| --- | --- |
| Eight hashes: two entries, on the host and on each replica | 1.7 |
| The kernel: sockets, the log and tapes. Until the log is first trimmed, filling its files with zeros adds 1.5. | 6 |
| Copies and checksums of those bytes (an estimate) | 2 |
| Six applications at 0.5 µs, and the host's 4, as estimated before, less their hashes | 5 |
| **Total** | **15** |

So a commitment is four to five times its floor, and no function of Tessel's own holds 2% of it. Steps like those above cannot close that. These might:

- **Flat entries, heads and records**, in place of protobuf messages, which are decoded, cleared, copied and sized at each step. Applying, the host and their garbage are nearly two thirds of the profile.
  It changes what handlers and the rules are given.
- **Pausing standbys and their files by how busy the cores are.** They stop at 100,000 commands a second, which a small server never reaches. That is up to 6%, or 10% of a plain step, and would cost time away at a peak.
- **Reading the clock without a system call**, 1%. A lease must count a suspend, which Go's own clock does not.
