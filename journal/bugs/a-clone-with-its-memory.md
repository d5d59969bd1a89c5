# A clone of a machine with its memory

**Found** by a model's reading of the code. It was not shown on a real machine.

A virtual machine that is cloned or rolled back with its memory keeps its boot id, its files' inodes and the kernel's copy of its hardware id. A server that is restarted in the clone therefore vouches that the original has stopped,
which spares a successor the wait for the original's lease and calls. Nothing that a process can read on that machine tells the two apart.

A server that is resumed there is worse: it has the same lifetime, so it forgets what the original promised without running the restart rule.

**Fix.** Each hello between servers now says how many frames the sender has had from the other's lifetime. A process that has sent fewer has gone back. It makes no more links, and restarts under the restart rule.
The process judges itself, since a peer that compared the counts could be overtaken by frames on the old link.

**Cost.** Two counters for each frame.

**Test.** `transport.TestAServerThatWentBackWithItsMemoryLearnsOfItAndLinksNoMore` takes back the counters, and not a whole process.

## Servers that were away since the snapshot

Such a server has had no more frames than the process remembers, so the counts showed it nothing. But a rollback also takes the uptime back, and a freeze does not.

**Fix.** Once a second a heartbeat carries the sender's uptime. A hello gives back the last one with its age, and the process restarts if its own uptime is less than their sum. Delays only lower that sum, so the slack is for drift alone.
My first plan compared the time since the two last spoke. They disagree on when that was: a thawed process reads old frames, and writes to a dead link. Stamps from the hello alone would do only for young links, since a day's drift hides minutes.

One server whose clock leaps, as a resumed guest's may, would accuse all the others at once. So a process disregards the charge if a link to another server has lasted since before that stamp. It takes 700 ms to be sure of that, and only the accuser's link waits.

**What the model found.** `spec/rollback.pml` showed that the first fix was not enough even when it worked. A resumed leader appends entries before any hello, under terms and indexes that it has used and forgotten.
They outlast its restart, and Raft takes them for the saved ones (`BUG_KEEPS_OWN_TAIL`). So it now drops what it proposed and never committed. To drop its whole uncommitted tail would lose steps when a hypervisor pauses two servers together.

**Cost.** Ten bytes a second on each link. A machine that is paused with its clock stopped restarts its server. A shard's sole survivor is exempt, since it would then wait for an operator: `node.TestServersThatWereFrozenThroughTheirAbandonmentAcknowledgeNothingThatIsLost` showed two abandoned servers doing that to it. A failover takes no longer: the check is one comparison in a hello.

## Servers that have restarted

Such a server remembers nothing of the process. `transport.TestAServerThatWentBackIsNoticedByOneThatHasRestarted` shows it, and so does the model with `BUG_STRANGER_VOUCHES`. These were tried first:

| Attempt | Why |
| --- | --- |
| A restarted replica tells the leader its floor, and one whose log is shorter in its own term has gone back. | Modelled. The leader may have appended as many entries as it forgot, or the term may have moved on. |
| A process that meets only restarted servers restarts too. | A sole survivor would restart at the first new server, and then wait for an operator. With that one exempt it was built: see below. |
| Compare its uptime with the restarted server's wall clock. | One that boots with its clock a few seconds ahead would do the same to the other of two survivors. |

The commit "Restart a server that has only restarted ones to vouch for it" made that test pass, and was reverted. A process that met a new lifetime of a server that it knew restarted, unless it had kept a link or was a sole survivor. Two tests in that commit show the price:

- A restarted server was linked after 703 ms of simulated time, since each peer first made sure that one of its old links was alive. A challenge on that link could cut this to a round trip.
- A sound server that had outlived the other two restarted when the first came back. So a site gives up the one memory that vouches for its disks, just when it needs it.

No hello can avoid the second, since these two runs look the same to `a` and `c`:

1. `b` dies and `c` loses power. `c` boots with its clock a second ahead.
2. At that moment `a` has its snapshot taken, and `c` loses power. `a` and `b` save steps for a second. `b` dies, `a` is rolled back, and `c` boots with the right time.

`a` has the same memory in both, and `c` the same disk and clocks. So it would not help for `c` to keep stamps on its disk, though that would catch a restart with no reboot.
This shows that the rollback cannot be noticed then, and not that steps must be lost: `b`'s log still differs.

I then worked through a remedy with no restart, on paper: the unvouched server only steps down and drops its own uncommitted tail, as comparing the entries' contents would also have it do.
That is not enough. Let `c` restart and get `b`'s answer, let `a` and `b` then save a step, and let `b` die and `a` go back. `c` takes its floor from that early answer and from `a`, and the two elect a leader without the step.
Only `a`'s own wait for `b` prevents that, which is the restart rule.

So I brought the restart back, with a ping and its echo as the proof that a link lives, and 500 ms for a server that knows the process to link again. Two tests showed what that one memory is for.
In `node.TestAGapIsTimedByTheReplicaThatStaysUp` the survivor's stopwatch was lost with its process. In `node.TestOldDisksListenForAServerThatTheyNeverKnew` it linked too late, and three old disks went on without its step.

**Fix.** The process lives on and links at once, and only its replicas and witnesses begin again: `Engine.Rejoin` steps down, drops the tail and runs the restart rule in place.
It comes before any link to a server that does not know this lifetime, unless a link to another gives an echo. The usual restart therefore waits one round trip, where the first attempt took 703 ms. The model holds with two restarts.

**What random faults found.** One storm of 300 with such rejoins stopped a shard. "Nobody has counted its copy" is untrue with witnesses: the leader had told them that a quorum had an entry, dropped it, and the follower's disk was then emptied.
A real rollback's restart had the same fault. A leader now keeps what it has noted, and 1,000 storms pass.

## Left

A hypervisor that moves the guest's uptime on makes a rollback look just like a freeze. A server that is restarted in a clone still vouches for the original: its machine shows just what a restart in place does. Never to vouch would cost every restart a lease.
