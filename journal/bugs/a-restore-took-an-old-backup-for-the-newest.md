# A restore took an old backup for the newest

A review of what the code assumes of object stores found five faults. In the worst, the status said that all was well and the backup 3 s old, and a restore gave 31 of 110 entries.

| Fault | Cause | Now |
| --- | --- | --- |
| A bucket with versions hid the newest points | Points were found only by a listing. One is added and one deleted every 3 s, and SeaweedFS 4.18 stops after about 1,000 delete markers and calls the listing whole. | A pointer names the newest. A cut counts if the pointer was written or the point is listed. |
| A cap on one object's versions stopped the backup | No point was made unless `latest-cut` had been rewritten. | That write may fail. |
| `verify` passed over damaged points | It fell back without a word, for the sake of a write that was spoiled just before the site died. | It and `restore` refuse, and name the next sound one. |
| A broken listing counted as whole | The SDK's paginator ends on a truncated page with no token, and reads a web page as an empty listing. | Both are errors, as is a token that repeats. |
| New keys in the credentials file were never read, and one hung refresh held every call | The SDK reads files once, and shares a refresh that cannot be cancelled. | Each refresh starts from the settings, and has 10 s. |

`verify` also read only as many bytes of a segment as it should have, so it passed one with more, which every server calls damaged. It now uses the servers' check.
A restore called segments lost that a listing had only left out. It now asks for each of those by name.

## Finding the newest without a listing

| Option | |
| --- | --- |
| Only count a point once it is listed | The status would be right, but the backup would stop after 50 minutes on such a store, and a listing that goes wrong later still misleads. |
| One pointer of a fixed name | 28,800 versions a day, against caps of 1,000 to 50,000. |
| Names made from the time | The restore would depend on its clock, and would not know how far back to look. |
| Numbered pointers with no gap, found by doubling and halving | Chosen. 58 small objects a day. A search takes about 30 reads after a year, and two for a server that knows where it was. |

A cut costs four more calls: two reads, a write and its reading back. Pointers are never deleted, since a gap would end the search early. For one that is lost all the same, see below.
Version 6 ignores them, so they need no finished upgrade. After a return to it they are only stale, and the later of the pointer and the listing wins.

A restore could fall back by itself when the pointer shows that the damaged point never counted. But a pointer may lag, so it proves no such thing, and the refusal costs one more command.

## A lost pointer

At first the listing was to cover for that. But a deleted pointer ended the search early, and with a short listing too, a restore took a backup two minutes old for the newest. A damaged last pointer did the same.

| Option | |
| --- | --- |
| Look some numbers past a gap | Misses the last pointer, which is the likeliest to be spoiled. |
| Rewrite a pointer to say that another follows | A store that caps versions refuses just that write. |
| Refuse whenever the latest cut is later than the backup | That is also so whenever points wait for segments, and it says nothing of single backups. |
| A stub beside each pointer, which shows that its number was used | Chosen. The search passes a gap, and knows when the last is gone. A cut costs one more read. |

With a bad last pointer a restore asks for `--backup`, unless the listed newest is the site's latest cut. A first search also starts from the highest pointer that is listed, since a rule that deletes old objects takes their stubs too.
`TestALostPointerAndAShortListingPassNoOldBackupOffAsTheNewest` deletes each in turn.

## Left

An archive that only version 6 wrote has no pointer, and looks like one that has lost them all, with their stubs. A restore from it goes by the listing, and says how far the site is known to have run.
