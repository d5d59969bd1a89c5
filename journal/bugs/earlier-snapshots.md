# Snapshots of earlier versions were trusted

**Found by** a reading of the code. It was left to an upgrade step.

**How it showed.** A state restored from an earlier version's snapshot could differ from its journal's: the first release dropped zones, precision and sharing, and later ones still had
[three](omitzero-in-snapshots.md) [other](hosts-time-zone.md) [faults](capacity-in-snapshots.md). Each new snapshot passed the difference on.

**Cause.** Nothing in a snapshot said which version had taken it.

**Fix.** A snapshot now does, and a Go kind passes over one from before version 4. The built-in kind's state is two numbers, so it keeps them all.

**Cost.** Each subject of a Go kind replays its whole journal once, and needs the archive if its history is there. A tractor needs a link for that. The snapshots of a tractor that is not
upgraded yet serve only itself.

**Test.** `TestLoadUsesOnlyASoundSnapshot`. `TestAReleasesDisksOpenWhole` replays what each release stored.

**Not taken.** A mark inside the data would have made earlier tractors pass over new snapshots, and has no place in a type's own binary form. Trusting old snapshots of types that cannot
have lost anything spares almost nobody, since any map or slice can be shared.
