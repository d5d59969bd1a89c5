# A drill was not kept apart from the live site

**Found by** a model's test runs on real processes, which set out to break [the guard for drills](a-drill-closed-the-live-sites-keys.md). No release had that guard.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A promoted drill ran a dated retry again, and the crane lifted twice. | Its era, echoes and waits for tractors all dated from the restore, though the live site had run on since. | `backup promote` is gone. A second restore, with `--replace`, dates them anew. |
| Version 5 servers ran a drill, and closed 12 of the live site's keys. | They do not know the mark, and the folder had the backup's format. | A drill starts at format 6. |
| A drill shut a live founder out, and took in a live server that had a new disk. | It dialled the live servers that its settings listed under `contacts`. | `restore` refuses a drill with contacts. |

**Not built.** A promotion that raises the era of a running site. It would have to do all that a restore does, in every shard, host and tractor, under load.

**Cost.** An operator who forgets `--replace` must restore again. A drill cannot rehearse an upgrade.

**Left.** A drill adds its sealed segments to its archive, which costs only room, since names hold hashes. A test run found that the manual denied it, and it now says so.
Only the settings that `restore` reads are checked. Contacts that are added later, or on another of the drill's machines, were [dealt with later](a-drill-dialled-live-contacts.md).

**Tests.** `backup.TestADrillIsClosedToProgramsThatKnowOfNone` and `backup.TestADrillWithContactsIsRefused` failed without the fix.
`backup.TestADrillTouchesNothingOutsideUntilItReplacesTheSite` replaces `TestADrillTouchesNothingOutsideUntilItIsPromoted`, and restores the drill's own backup where that promoted. The drill's pending lift is then in doubt, as after any restore, and a later one is fulfilled.
That doubt was written in after the result was seen, so a second reader checked it against [the manual](../../docs/reference/backup.md#what-is-put-in-doubt). It is right. The test now also demands that the doubt lasts, that only the later lift starts, and that the message arrives once.
