# The sweeps of keys mistook what was lost

**Found by** a model's reading of the code, and shown by tests in memory. Real processes did not run it.

**How it showed.** A used key was granted again, and its action ran twice, in two ways.

| Sweep | Cause |
| --- | --- |
| [After an abandonment](one-shards-lost-history-stopped-every-key.md) | Once each holder lacked some segment, it passed over whatever it could not read. That took in entries in an archive that was only down or slow. |
| After the finish of an upgrade | It stopped for good at a lost segment, so the keys of all later subjects were never put back. |

**Fix.** A listing's reader now asks of each file that it cannot read whether it is lost: every holder that was not abandoned, and then the archive, must answer that it has no sound copy.
Only such entries and digests are passed over. The second sweep goes past them too, but records no progress there, so it takes in a segment that is put back.

**Wrong guess.** The second sweep was first suspected of skipping too much. It skipped nothing.

**Cost.** A listing that fails makes one more call to each holder. A sweep waits out an archive's outage, and keys are vetted meanwhile.
While a segment is lost, each new leader repeats the second sweep from there, and the status goes on showing it as stuck.

**Tests.** `archiver.TestASweepPassesOverNothingThatTheArchiveHas`, `archiver.TestKeysArePutBackPastALostSegment`. Both failed without the fix.
