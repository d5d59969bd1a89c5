# Backup and restore

A restore is a rollback of a whole site, and the world does not roll back with it. The crane remembers its calls, other sites remember
positions, and tractors remember steps. Copying the data was the small part: the payload is the stream that replicas already send each other.

## A consistent cut

Shards meet only through parcels: messages and key claims. Copies made at different moments can disagree in two ways. A receiver has a parcel
that its sender has yet to send, or a sender has dropped one that its receiver has yet to get.

| Option | Verdict |
| --- | --- |
| Mend at restore | Not built. A dropped message could be found in the sender's journal, but a receiver that has acted on an unsent one cannot be undone. |
| A logged hold, under which shards refuse parcels | Not built. It needs new commands, and a way to lapse that all replicas agree on. |
| Each leader's courier pauses, in memory | Chosen. All hold, then all pin, then each vouches with a quorum that it led throughout. Otherwise the cut is made again. |

Steps never wait. With a checkpoint written first, the longest hold was 48, 39 and 60 ms in three backups at 20,000 steps a second.

The first test of the cut passed with the hold switched off. It delayed every link, and so delayed the parcels as much as the pins. It now
delays only the backup's own connections, and fails without the hold.

## Work that runs twice

Doubting the backup's open commitments is not enough. A queued request, a message or a timer opens its commitment anew, under a new key,
and the handler of a settlement opens the next one. So the mark, an *echo*, passes to all that follows from pending work.

- **Ending it.** A timer that sets itself again would stay an echo for ever. So an echo carries how long the earlier site may have run on,
  and a timer takes its wait off that. That proved unsafe, and [an operator now ends it](a-departure-handed-down.md). A handler that tries again after each cancellation would loop, so an operator's `cancelled` ends the echo.
- **Checks.** A crane has truly never seen a reopened commitment's new key. Believing it would cancel work that was done, and the
  application would then order it again. So a check cannot cancel a reopened commitment.
- **Two restores.** A timer's echo was first added to the new one and reduced by its wait, which took that wait off twice. Echoes now combine by `max`.
- **A lost claim** was first cancelled as unstarted. Work on the black-box check showed that to be untrue if it had won on the earlier site. It is now in doubt.
- **Rejected steps.** A commitment opened in one is normally listed as never started. After a restore the earlier site may have saved that step, so nothing is claimed.

Still open: a caller's retry of a request from after the backup looks new. Nothing in the backup can tell it from one that is.

## Epochs

A fixed jump above the backup's epochs gives two restores of one backup the same epochs, and a random one leaves them unordered. The two
share nothing but the wall clock, so the floor is the time in milliseconds. That stays below 2^53, for outside systems written in JavaScript.

The same floor goes on each parcel as its era, since a restored sender uses its positions again. Another site
would otherwise drop new messages as repeats.

## Restoring to one server

Restoring on every server would need them to agree on the floor and the site's id, offline. Instead one founder is filled, and is a voter of every
group. The others start empty, which the restart rule already handles, and the planner spreads the shards. The price is that one disk must hold
the whole site, and that copies run at 64 MiB/s.

Survivors of the earlier site brought out two faults, each of which now has a test:

- Another site's guest kept the earlier site map for good, and its parcels were never answered. A guest that fails is now replaced.
- An empty server took the first map that it was offered, even a survivor's. It now waits until each founder is heard or silent, and takes the latest
  era. That does not help if the restored server starts later, so the manual gives the order.

## Figures

Three servers and `tessel bench` ran on one machine (AMD EPYC), on 11 cores that other work kept overloaded. So the waits are far above those of
[a quiet machine](../docs/reference/performance.md), and only each pair can be compared. The site was filled for 25 s at 50,000 steps a second.
Then 12 s runs at 20,000 a second alternated, without and with a backup at 32 MiB/s. Run 1 was shortly before c31b04b, and run 2 at ada3538.

| | Run 1 | Run 2 |
| --- | --- | --- |
| Load average | 52 to 70 | 22 to 41 |
| p99 without and with a backup, ms | 31 and 78; 126 and 225; 53 and 79 | 21.1 and 22.5; 22.4 and 20.7; 27.8 and 31.9 |
| Those backups, of 0.69, 0.9 and 1.09 GB | 21.7, 31.6 and 34.0 s | 21.4, 27.1 and 33.4 s |
| The last backup: 230,000 subjects, 3.4 million entries | 1.18 GB | 1.18 GB |
| Taking it unpaced, with no load | 5.5 s | 5.1 s |
| `verify` | 7.3 s | 8.4 s |
| `restore`, and its peak memory | 7.4 s, 62 MiB | 8.3 s, 61 MiB |
| From starting the servers until `tessel status` exits 0 | 35.7 s | 35.6 s |

With no processor to spare, a backup raised p99 by half or more. In the calmer run the difference was within the noise. Its cost on quiet cores is not measured.

`go test -tags long ./test -run BackupUnderLoad` restores on real processes. In one run the crane had 1,675 calls, none of them twice. The restore
put in doubt 536 released commitments, 44 that only waited, and one that a queued request opened again.
