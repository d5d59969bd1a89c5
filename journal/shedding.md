# Other settled commitments shed their rows after a week

## Problem

[Folding](commitments-fold.md) took only the plain case. A commitment that was cancelled, doubted or ruled on kept its rows for good, as did every one that version 4 made.
Three things make those harder. A late report can be news of one. Version 4's ids do not say where they were opened. And its entries may be days apart.

## Options

| | For | Against |
| --- | --- | --- |
| A stub for each | A command is judged from live state. | It still grows. |
| An inner journal of records, for each subject | No new file. | A lookup by id reads all of it. |
| Keep each late report, and judge it when it is read | Applying needs no record. | A contradiction would reach no inbox and no alert. |
| The leader checks each against the journal, and proposes its removal | Nothing is taken on trust. | An upgrade would read the whole archive. |
| **The journal, and a card where that is not enough** (chosen) | Most leave nothing. Cards are sealed with the keys. | A command may have to wait for a record. |

## How it holds

- **The machine sheds, by its own clock.** So replicas, standbys and restores agree with no new command. A batch takes 128, and the next waits 50 ms.
- **A week** covers the incident in which operators list the cancelled, and nearly all late reports. Neither then needs the archive.
- **A late report lacks the record,** as a sync may lack an entry. The leader reads it and logs it with the command. One row for each subject says whether anything that it shed could be contested, so repeated reports on fulfilled ones read nothing.
- **What shows more than its journal stays:** contradictions, echoes and rejected steps' commitments. They grow with incidents, and not with traffic.
- **Version 4's rows get signposts as they go,** so a listing reads them as it does the new.
- That one row is not in the subject's own, which must stay within 63 bytes to be cached beside its head.

## Evidence

A seeded day sheds only what an upgrade sheds at once. So 30 days were also run with the week cut to 50 ms, and passed. A planted bug that dropped late reports then failed one of 16.

## What went wrong

A page token had a place in the journal only if its listing had needed one. Rows that were shed between two pages were then skipped. Such a page now goes back to the last signpost.

## Listings

Three servers of version 4 made 100,256 fulfilled commitments and as many cancelled, and were upgraded. The fulfilled were listed the same before, while and after they were shed.

| | Seconds | Servers' CPU |
| --- | --- | --- |
| From rows, in version 4 | 3.0 | 1.8 s |
| From the tape | 2.9 | 1.9 s |

So the slowness that folding brought was the archive's round trips, one for each block. A segment has its subjects in a listing's order, so a page now fetches 256 KiB at a time.
With 20 ms for a call, in simulated time, 600 subjects took 12.4 s before and 0.9 s after. On real servers, 20,100 commitments of 100 subjects took 3.8 s and 108 calls, down from 9.6 s and 400.
Asking several shards at once would gain more, but would take the turns of other readers.

Looking for a lasting row at each opening was over a quarter of a listing's CPU in the shard. Only the first of a stretch now needs that.
A filter that matches nothing costs the servers 7.5 µs for each folded commitment, where it cost 10, and 4.4 for a row.
