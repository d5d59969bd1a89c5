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

## Three shards for each founder

On twenty machines the fullest server had 0.41 of its four cores idle, where the mean was 1.10, and a closed loop queued there. No placement mends that with 24 shards: a replica costs far less than 0.6 of leading when the work is commitments.
A server's failure also doubled one survivor's work.

| Option | Why, or why not |
| --- | --- |
| 48 for every site | Three servers pay for it, and 20 still lead two or three. |
| One for each founder | Even, but a failure doubles one server's work, and a busy subject's shard cannot be balanced. |
| **Three for each founder, and at least 24** | All lead three and keep nine, which is fewer groups than on a site of three. The founders' list is in every process's settings, so all work out the same number. |

A site that is founded small and grows still needs `shards` set.

## A full server is not slow

The fullest server of a large site has round trips three times those of its neighbours, which have room, so it drained itself. Its shards then made a neighbour the fullest.
Reports now carry each server's share of its cores and their number. A neighbour has no say on round trips if the server uses two thirds of its cores, has no fewer, and uses under three times the neighbour's share.
A quota lowers the number of cores, and other processes lower the share, so both are still found. Neither change was timed here: they need separate machines.
