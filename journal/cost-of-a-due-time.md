# The cost of a due time

## The problem

A step that set a due time cost three servers 87 µs, where a plain one cost 33. `BenchmarkLayout -work due` repeats that on one replica, with two labels for each of 200,000 subjects.
On a busy machine it took 24 µs a step against 4.7, and its profile had three large parts.

| Part | Share | Cause |
| --- | --- | --- |
| Reading the labels' row | 18% | A search of Pebble for each step, and a decoding into fresh memory |
| Working out what changes | 13% | The row was encoded three times, and each index key, old and new, was made as a string |
| Checkpoints' rows | 13% | A third of that looked each deleted key up, in case the database had never had it |

## Options

| Option | Verdict |
| --- | --- |
| Put the labels in the subject's head | Every step would parse and encode them, and the cached head would no longer fit. No. |
| Index due times under no label, and filter | It would write two rows in place of six. But a listing of one vessel's late jobs would cost all that are late. No. |
| Let the index rows wait in [the buffer](rows-that-wait.md) | It helps only a due time that moves within a second, and each listing would have to ask for them. No. |
| A cache of the rows that were written last, a comparison in place, and no lookup before a deletion in those indexes | Chosen. No row or running checksum changes. |

A subject's first entry reads no row at all.

## What it gave

One run each, in turn, with 1.5 million steps. Applying went from 9.8 to 4.5 µs a step, and the whole store from 22.4 to 15.2. The three changes were not timed apart. Their shares of the profile fell to 2%, 8% and 13%, of a smaller whole.

## What is left

Six rows of indexes for each step, which are sorted, written and merged. The cache holds only rows that were written since the replica opened, so a subject's first due time after a restart still searches Pebble.
