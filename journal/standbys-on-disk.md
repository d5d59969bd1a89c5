# Standbys that outlast a restart

## The problem

With a kill every 5 s, the survivors have themselves just restarted. In traces of version 4, half of their loads read the store, and three quarters with a cold page cache.

## Options

- **No file.** A server loads a standby from its replica when it meets the subject's step, in its replayed log or later. It has most of a core for that while it runs no steps, and then up to half.
  That is the commit "Encode no state in a load, weigh many in one errand, and budget standbys by kind". It stays, for whatever the file lacks. A walk of the replica's rows was not built.
- **A file**, to which the weigher's encodings of small states are appended. Chosen.
- A slot for each subject in a mapped file needs no rewriting, but a fault on a stalled disk would stop the process. Not built.

`bench/failover --server-cores 2 --http-rate 0 --rate 25000 --subjects 100000 --every 5s --fault kill`, five or six kills a run, on a busy machine. Each pair differs only in the file. The median and the worst kill, in ms:

| | With the file | Without |
| --- | --- | --- |
| Warm page cache | 144, 289 | 132, 328 |
| `--cold` | 273, 1,193 | 337, 843 |
| `--cold`, once leaders were evened out | 113, 123 | 197, 2,718 |

The first two pairs show no gain. In all, the worst waits came when the victim led all 24 shards, which in the last pair happened only without the file.
Counts decided it. Near the end of the last pair, 99.8% of two servers' 51,424 loads had started from a standby, and without the file 25% of 2,683.
Three more runs shared their cores with far too much other work. They collapsed into waits of 20 to 96 s, one without the file and two with it, and gave no wrong answer.

## Why it gives no wrong state

| A record that is | Is caught by |
| --- | --- |
| Damaged or torn | Its block's checksum |
| From other code | The same checksum, which is seeded by the executable's hash and its kinds' forms |
| Old | The shard, which gives the entries that it lacks |
| From another history, or ahead by steps that were never saved | The shard, which does not find its hash |
| Deadly to its decoder | [The next start](deadly-states.md), which deletes the files |

## What it costs

At the peak of commitments on three servers of one core, 2.1, 3.8, 4.0 and 4.6% of their CPU in four profiles. I had guessed under 1%. Those were a site's first seconds, when the files are rewritten most often;
no longer run was profiled. A third of it is opening and writing files, and a third rewriting them.

A new build starts cold, and so do large states. A power loss takes what the kernel had not written. A restored standby does not bring its subject's head into the replica's memory.
