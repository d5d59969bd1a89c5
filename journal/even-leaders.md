# Even leaders

## After a failure

A dead leader's last frame often reaches only one follower. That one has the longer log in every shard, and wins them all: 16 against 8 on three servers, until the third is back.

| Option | Why, or why not |
| --- | --- |
| Let the other survivor catch up and win half | It adds a round to time away. |
| The winner passes shards on by itself | Subjects follow a whole shard at once only to the leader that the map names. Otherwise each is handed over with a journal entry. |
| The map names the winners, and is then balanced as ever (kept) | One rule more, and the usual guards hold: the taker has been caught up for 10 s, and has the history. |

It waits for 3 s of silence, so that a quick restart moves nothing. A server that is back before then, and dies again within 10 s, is still not evened out.

## Large sites

With 24 shards on 20 servers, four lead two. Every server had three or four replicas whatever it led. With a replica as 0.6 of the further work of leading, one that leads two and keeps four does 4.4, where the mean is 3.36.

| Option | Result |
| --- | --- |
| 48 shards by default | Three servers' peak of commitments, side by side twice: 95,500 and 102,000 a second, against 95,500 and 112,300. CPU for each rose by 2 and 9%. [Steps are slower](many-shards.md) too. |
| A share of replicas for each server, worked out from the two numbers | Servers with a small share often shared no group with the leader that they should relieve. The mean work over the most was 0.76 on 20, and 0.67 on 36. |
| Spread replicas by the work that the best leaders for them would give | 0.76 on 20 and 0.69 on 22 as founded. The replicas were right, but no chain of four moves led to those leaders. |
| That, and take those leaders together if no chain helps (kept) | Below |

| Servers | 3 to 15 | 16 to 19 | 20 | 21 to 30 | 31 | 32 to 38 | 39 | 40 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Mean work over the most: founded so, grown one by one, or grown at once | 0.90 to 1 | 0.80 to 0.95 | 0.88 to 0.99 | 0.80 to 1 | 0.77 | 0.80 to 0.95 | 0.78 | 0.76 |

The planner before had 0.76 to 0.88 on 20 servers, and 0.80 on 22. On 16, 19, 24, 30, 36 and 40 it did as well, so the gain is smaller than I expected.
These are computed for shards of equal load, and **not measured on separate machines**. They leave out witnesses' work.

No server gets more replicas than the fullest had before, since disks set the size of a site. That is what holds 19, 31 and 40 down: with three replicas allowed, 40 had 0.93.
Replicas heed neither the load nor the present leaders, or each failover would move history. Beyond 24 servers some lead nothing, and only follow.

## Racks

The shares above knew of rooms, but not of racks, though each server of a small rack must also keep more. On three racks, 34 servers had 0.71. That one rose to 0.90 when racks were counted. The worst is now 33, at 0.73, as with three rooms.
It is no gain everywhere: 16 servers rose from 0.84 to 0.95, and 22 fell from 0.90 to 0.80.

Witnesses are still spread by replicas alone. With one as 0.15 of the further work of leading, 24 shards gave 0.77 or more at 18 sizes from 4 to 40, and three for each server 0.88.

## Machines of unlike speed

On [twenty machines](twenty-servers.md) the peak had a median wait of 60 ms and a p99 of 3 s. By Little's law about 55,000 of the 72,000 requests were in the long queue, which is what one or two shards answer in that time.
So one server set the site's pace. The logs corrected my belief that any busy server might call itself slow: **three machines gave 14 of the 16 verdicts**, on one new site after another. They probably were slower.
The harm came afterwards. The map went on naming a slow server as leader, so the planner never saw that an heir led three. It now names the heirs and balances them, as after a death.

The trials had 20 processes with a core each on one machine, data in memory, 50,000 subjects and 20,000 commitments in flight, for 8 s. No answer was wrong.

| Shards, on equal cores; one run each | 20 | 24 | 40 | 60 |
| --- | --- | --- | --- | --- |
| Thousands a second | 176 | 119 | 190 | 205 |
| p99, s | 0.85 | 1.5 | 0.75 | 0.48 |
| With keys | | 105 | 105 | |

Then busy loops took 17 to 45% of five servers' cores. Three runs each, in turn:

| | Thousands a second | p99, s | Shards led by the slowest server |
| --- | --- | --- | --- |
| 24 shards | 118, 154, 158 | 1.7, 1.4, 1.6 | 2, 2, 2 |
| 60 shards | 126, 115, 188 | 1.5, 2.4, 0.9 | 0, 3, 3 |
| 60, and a crowded server leads fewer | 156, 143, 168 | 2.3, 1.9, 1.0 | 0, 1, 1 |

**Neither change shows a gain beyond this noise.** On another occasion the first row gave 147 and 200. The work did leave the right servers. But an idle server of the 20 used 6.8 and 6.9% of a core with 60 shards, in turn with 5.0 and 4.8% with 24.
**So neither was kept.** They are "Give a new site three shards for each founder" and "Relieve a crowded server only on a large site". Only separate machines can say whether they pay.

There, a server that had held its callers back for 2 s raised its *strain*, which the planner counts as one more shard led. If all are crowded, all rise together and nothing moves. Strain falls only after 2 minutes, since relief removes its cause.
It remains for a server that [would have been drained for being busy](slow-servers.md#busy-and-not-slow).

| What failed, or was not built | Why |
| --- | --- |
| Strain only while most neighbours have CPU to spare: "Try having a crowded server lead fewer shards" | It never rose. Each server used 72 to 96% of its core whatever its share, probably since one with time to spare makes more and smaller rounds. |
| Sharing out the shards of a stalled disk too | Some subjects moved twice, which the test of such a disk forbids. |
| Weighing servers by their CPU for each command | Not built, for the same reason. |
| Crowding as a reason on three servers | It never rose in three runs, with one server 39% slower. |
| Sharing out replicas by work at three shards for each server | 0.93 in place of 0.89 on three racks, but 0.85 in place of 0.90 with witnesses, and plans took about three times as long. |

Leaders can relieve only so much. With one shard on three servers, the leader used 86% of a core and each follower 50%. Each of the 20 kept at most half of what each of three did, though that machine was nearly full.
