# The systemd unit left no place for the record of losses

**Found by** a model's test run, with servers that could write only in their data folders, as under the shipped unit.

**How it showed.** A site with no archive abandoned two servers, grew back and lost power. Its survivor started on an old copy of its folder. A second abandonment needed no `--old-disks`, and lost a step that three servers had saved.

**Cause.** [The guard](a-second-abandonment-went-back-to-an-old-disk.md) took a missing `DATA_DIR.last-loss` for proof that the site had not grown back. A failed write was logged and not tried again. So a full root disk, or a container that keeps only the data folder, would do the same.

**Fix.**
- Unless the archive answers, the command needs `--old-disks` if the record is missing, is behind the folder, or cannot be written.
- A server that starts writes the record only once a group has a leader, or it learns of a later loss. Otherwise an old disk would vouch for itself.
- A failed write is tried again, and no longer waits for the archive.
- The record may be in a folder of its name, which the unit makes. Moving the data down a level would have started version 5's sites on empty folders, and refusing to start would have stopped them.

`DATA_DIR.founded` is the only other file beside the folder. A founder that cannot write it already needs `server found`.

**Cost.** Survivors with the latest disks need the flag too, if they have no record.

**Left.** Only the answering server's file is read. A write that fails until the server stops, and works after it, leaves a record that passes. A restore with no record still trusts the clock.

**Tests.** `node.TestASurvivorThatLacksItsRecordOfLossesGoesOnOnlyIfAsked` failed without the fix. `datadir.TestALossIsRecordedInAFolderThatWasMadeForIt` and `manual.TestTheSystemdUnitHasAPlaceForTheRecordOfLosses` cover the unit, which was not run under systemd.
