# An upgraded tractor could not start offline

**Found by** a model that tried to break an earlier fix, on real processes.

**How it showed.** A tractor was upgraded with a link, replayed its journal and was switched off. At its next start, with no link, it refused every request.

**Cause.** It [passed the earlier snapshot over](earlier-snapshots.md), and took no new one, since its journal was too short for one to be due. A raised `Version` had the same effect.

**Fix.** A load that passes a snapshot over takes a new one: at once if the host holds the subject, and otherwise with the step that begins its epoch.
Waiting for that step was not enough, since a tractor begins its epoch before it loads.

**Cost.** One snapshot for each such load.

**Test.** `TestATractorThatPassedASnapshotOverStartsOfflineAfterOneLink`.
