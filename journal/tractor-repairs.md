# Reboots, outages and damaged spools

A review found ways in which a tractor stuck or lost a step for no good reason. Its tests showed the reboot, the outage and the unreadable spool. The other faults below had only been read.

## A reboot stopped actions for a lease

A folder vouched for earlier runs only under the same kernel boot id, so after a real reboot the first action came 30 min 22 s late. No rig changed that id.

- `/etc/machine-id`, or an id in the data folder, travels with a copy of the disk. That is the case that the wait is for.
- Silence proves nothing: the original may be in a lane, with a release.
- Chosen: a digest of the board's serial numbers and the makers' addresses of built-in network adapters. On the same hardware under a new boot id,
  every earlier process has stopped, so the lock file's identity is not compared. Its device number can change in a reboot.

All the evidence is digested together, since cheap boards share placeholder ids. Locally administered and USB addresses are left out. Some containers get
a boot id of their own on shared hardware, so one that is not read from procfs turns the rule off. The development machine, a virtual one, has no
serial number, so the reading of `/sys` was tested on a made-up tree only.

## An outage never ended

Each server counted a silent tractor as holding its subject if it last said so, or if it had a live run and was never heard. A takeover or a dock ends
neither. Ending the run at a takeover would have changed a verdict, and left out docked tractors that are switched off. Now each shard's leader tells the
site which silent tractors still hold their subjects. That also lists them on every server after a restart.

## Salvage

Salvage copied every whole frame to new segments, so it needed as much room as the spool, and a failed try left its copy for the next to copy again.
Copying segment by segment would have needed a staging folder and several states to resume from. Instead the spool stays where it is, and the checkpoint
says below which offset to read around damage. That is one write, and three starts of a salvaged spool of 2,000 steps now add under 1 KiB.
The same reader takes `EIO` for a bad block. A segment's header matters only if none of its frames is sound, so a flipped bit there costs nothing.

After one rejection the uploader marked every later batch as safe to reject, though a salvaged spool can hold a later, sound chain. Now a batch must
descend by hash from the rejected step. A stand-in shard shows the old marking; the overtaking that would make it bite was not reproduced.

## The newest frame

Damage to the last frame looked like a torn write, so an acknowledged step was dropped in silence.

- A mark written after the flush is lost in just the power cut that matters, unless it is flushed too, which doubles the wait.
- Taking every doubtful tail for damage would stop a tractor from working offline after an ordinary power cut.
- Chosen: the same write carries a spare copy in the next 4 KiB block, and the next write overwrites it. The step is then not lost at all.
  The spare also proves that the frames before it were flushed, so a blank last block is seen as damage.

| Median append and flush, ext4 on a shared virtual disk, two runs of 1,500 | Before | With the spare |
| --- | --- | --- |
| 300 bytes | 214, 234 µs | 162, 176 µs |
| 32 KiB | 503, 466 µs | 498, 482 µs |

Small frames got quicker, probably because the file's size now changes once a block. Each flush writes at least one more block.

## The outbox

A tractor cannot know that its outbox is full, so its steps were exempt. The first release already keeps and resends an upload that is neither saved
nor listed, so holding back needed no change on board. One case would deadlock: messages to itself, behind a full inbox that only the held steps empty.
Nothing is held back while there are such messages.

## Two requests under one id

A lookup carries no content, so the site cannot tell whether the queued request or the on-board one is meant. Either receipt would be false for one
caller. It answers `id_conflict` and says which ran. Sending the request again gives each its own answer.
