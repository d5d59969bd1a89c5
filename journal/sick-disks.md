# Stalled, full and damaged disks

## Problem

Every disk error ended the process, and a damaged store ended it at every start. A stalled disk cost a server its shards but not its
subjects. The figures below are from tests of whole sites in memory, on simulated time. None was taken on a failing real disk.

## Stalls

A fixed limit would drain every server when they share one busy disk, so a server compares its flush with the median of what the others
report. An idle server has nothing to report, so it flushes a probe file while anyone else is slow. Only the log's flushes count: a
store's large ones are slow on a sound disk. The longest wait for a step was 492 ms with a stalled disk, and 748 ms with flushes of
250 ms, where a request could wait for three of them before the disk was condemned. That was [later cut](review-findings.md#faults) to 500 ms.

## Room

A full follower drops entries, as one with a backlog already did. It must still take a new leader's empty entry, or a site that restarts
with full disks could never serve a read. The leader pauses in the replica and not in the engine, because a tenure begins only when
the engine asks for a proposal.

A write that meets `ENOSPC` waits, which keeps reads going. A flush cannot be repeated, so its failure ends the lifetime. Three things
went wrong on the way:

- Pebble reports a failed manifest flush through its logger, and the cause was formatted away. So a full disk passed for damage, and a
  sound store was set aside.
- Pebble repeats a failed table flush with no pause. A failed flush now sleeps, and refuses all later changes to the folder.
- After a failed manifest flush Pebble can spin for ever, even inside `Open`. That was [mended later](bugs/pebble-spun-on-a-full-disk.md).

## Damage

A server mends itself by ending its lifetime and beginning another in the same process. Swapping one store under running replicas would
have needed a second recovery path; a restart uses the rule that is already there.

"Never delete" and "bound what is kept" conflict, and the bound gave way to a stop: after the fourth folder the server refuses to run.

Two guesses were wrong:

- **That Pebble notices a damaged manifest.** With bits flipped in every file, a store opened at an older state, and the old tables were
  gone from the folder that was set aside. Pebble had taken the damage for a torn tail. Each flush of the manifest is now followed by a
  seal with its length and checksum.
- **That a log shows how far it went.** Replicas that lose their stores together drop their logs and vouch for each other.
  Remembering the dropped log's end seemed enough, but with all three stores damaged a subject with 20 saved entries was given
  position 1: its idle shard's log had been trimmed to nothing. Now every state record is followed by the log's end, and a replica keeps it as a floor of its own.
  It does not pass that floor on, because it may include an uncommitted tail that nobody else has.

## Comparison

The first design scanned a range of rows on every replica. That cannot work with a store that keeps looked-up rows unordered in memory and
lets discarded ones linger. So the leader names those keys in the log entry, and only the ordered tables are scanned.

A broken chain is part of the digest, and is not treated as local damage. If a bug wrote one on all three replicas, each would otherwise
set its store aside. An outvoted server gives up its whole store, since that keeps the evidence and a disk that was wrong once is suspect.

## Copies

Resuming is a layer under the copy, which keeps the last 16 MiB written. Resuming by key would have tied it to the store's layout, and would
survive a restart, which this does not. A leader used to keep four budgets of log for a follower, so a longer copy would be followed by
another. It now keeps 64. A copy of 3 MiB at 256 KiB/s, cut for one second in every four, had three current copies after 15 s.
