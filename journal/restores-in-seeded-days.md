# Restores in seeded days

## The problem

Restores have had the most bugs, and no seeded day had one. Most of those bugs needed a second feature beside the restore: a tractor, a chosen key, another site, or a second restore.

## Where a restore goes

| Option | |
| --- | --- |
| In the midst of the day | Nearly every rule of the checker assumes one history. Each would need an excuse, and excuses hide bugs. Not built. |
| After the audit, with a load and a judge of its own | Chosen. The abandonment had such a load already, whose crane counts by job and not by key. The day's sealed history, keys, tractors and workers go through the restore too. |

The judge does not read the backup, since that would trust the code under test. Before a backup begins, it notes the journals' heads, the saved receipts and the used keys.
A restore must keep those, and may lose anything later. Each backup carries its own notes, so an older one can be restored after a newer, or one twice.
A call belongs to the history that its epoch is of, because a tractor that is cut off goes on calling under a lost site's releases.

## Planted bugs

Each was put into a scratch build, and run on the eight days that `-only restore -with restore -seeds 47` gives.

| A restore | Days that failed | The breach |
| --- | --- | --- |
| Marks no timers | 6 | A job was lifted twice |
| Marks no open commitments | 3 | The same |
| Marks no inbox items | 1 | The same |
| Forgets the keys, sealed ones too | 7 | A key was used again |
| Deletes only the rows of table `k` | 0 | None. I took that for all the keys, but it spares those in generations. |

## What the first 342 days found

No fault of a restore. Six days failed.

- Four failed before their restores: the Go client had just begun to keep a backlog while its shard had no leader, so some requests were never answered.
- One asked for the archive's newest backup, which is rightly refused when two sites could be meant. The days now name it.
- In one, the operator who retires subjects took `unknown` for a failure. It now repeats the call.

## Left

Only the first site is ever restored. The crane of these jobs answers no checks, and no operator rules on their doubts.

## Abandonments with no override

The days' operator always gave `--old-disks`, so no day showed whether an ordinary abandonment goes through without it. On half the days it is now left out.
A survivor that crashes while it has the only copy rightly needs the flag, so those days have no such crash. The dice for it are still rolled, which leaves the rest of the day as it was.

When this came into version 7, about 350 more days with a restore passed, and so did the abandonments of seeds 1 to 70, about half of them with no override.
