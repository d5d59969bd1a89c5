# A retired subject's state could not be read

**Found by** a model's test run on real processes.

**How it showed.** A vessel of 400 KB was read in 2 s before it retired, and never after. Retired jobs with newer events were read on hosts with older code, and refused, though one worker had the newer.

**Cause.** Retiring deleted the snapshots of any short journal, and each read of 3 s started over. It also deleted the list of events by which a host was chosen.

**Fix.** A slow read goes on without its reader, and its state is kept for the next, which checks it by hash. That serves a raised version too.
From format 6, a subject with a snapshot of over 4 KiB keeps its snapshots. Where one build fails on a journal, each other is asked.

**What failed, or was not taken.** Keeping the list of events would make every tombstone far larger, and help none that exists.

**Cost.** Those snapshots stay on the site's disks. Each host may keep 64 MiB of states, and go on with 16 replays for a minute after their last readers.
A subject that retired earlier, or whose state had shrunk by then, is replayed whole for the first reader in a minute.

**Tests.** `node.TestASlowReplayGoesOnForItsReaders`, `shard.TestALargeStateKeepsItsSnapshotForReaders`, `node.TestARetiredStateIsReadByTheCodeThatCan`.
