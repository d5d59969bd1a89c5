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
ahead of the journal, so whatever the journal settled must match exactly. The price is that a commitment listed as
settled is believed while its journal has it open. It is still compared with the outside system, and counts against `in_doubt`.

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

Each figure is one run, on a 32-core machine with a load average of 30 to 55, so the times are rough.

## Two figures that needed a reading

An on-board step made just before a cut cannot be saved until the cut ends. Counting that whole wait would fail every
`max`, and dropping the step would hide a slow save. Its wait stops at the cut, and `sync` takes over.

Time away, read literally, is long for any subject that nobody calls for a while. So a subject that was idle for longer
than its first step then waited counts only that wait. With very light traffic this understates an outage.
