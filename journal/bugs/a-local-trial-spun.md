# A local trial spun while its input waited

**Found** by a seeded day that never ended (`-seed 22 -only mail`), in two runs of three.

**Cause.** Each trial's end gave its subject another turn, in case an input waited for it. A finding that was allowed to run, but waited for a read, so began a new trial in every turn.
A saved trial had paced that by its round, and a [local one](../local-trials.md) did not.

**Fix.** A trial's end gives a turn only if some input was made to wait. That day then passed three runs of three.
