# Commands that outlived their callers

## The problem

The router kept a command until its shard answered, whether or not its caller was still there. Tests that cut one server off and healed it later showed what
that cost. A request with 5 s to live ran after 10 minutes. One that had been saved through another server ran again after 49 hours, with its action. A removal that
was refused removed the server. A drain, an undrain and a dock each landed after the decision that undid them. Seed 32480 failed 80 runs of 80 that way, and
seed 700132 2 of 12. [simulation.md](simulation.md) had blamed the simulator for the dock.

Reading found more of the kind. A host that waited for a load kept its requests without limit. The router believed the refusal of one copy while another was on its way.
A pending move survived a takeover, and the next holder carried it out. A move that was saved, but whose description then failed, was reported as not run.

## Options

| For | Option | Why not |
| --- | --- | --- |
| Time | The sender stops when its caller goes | Built, and not enough: a copy can lie in a socket, or in a frozen process. |
| | An expiry by the wall clock | One wrong clock would refuse everything, or nothing. |
| | The mesh drops a link after a freeze | It does not cover a long queue on a slow link, or the time inside a process. |
| | **A reading of the receiver's own clock** | Chosen. |
| Order | A counter that every decision raises, and a command that names the value it saw | Every no-op and refusal must then reach the log, though the gateway makes many of them. A conflict cannot say whether an earlier attempt landed. |
| | **A fencing token, issued by a write** | Chosen. It costs a second write for each decision. |
| A repeated takeover | Require `epoch` | It breaks every script that follows the manual. |
| | Take the same words for a repeat, and say done | A second takeover that was meant would silently do nothing. So it is refused, with the reason. |

Only the options marked as built or chosen were built.

## The design

A post bears a stretch of its shard's clock, read from the leader just before, and the shard's rules check it. A request that goes straight to a host bears
the last uptime that its receiver told the sender. That works alike between servers, from a tractor and from the Go client. Between servers, a link that was idle for 10 s costs one
more round trip. A plain request that stays in one process reads no clock: it is dated by the last patrol or sweep.

Parcels got no bound. A receiver keeps each sender's last parcel, and each lost claim, for good, so a copy changes nothing however late it is.

Issuing a token fences all earlier ones, so a decision that turns out to be a no-op or is refused has already done its fencing. The Go client takes a token for each attempt, and
the answer says whether the last one was used. That is what lets it report a refusal as final, and never repeat a takeover. The group keeps that for 64 tokens, as bits.
Keeping only the last used token would have said "unknown" whenever two operators met. A subject's tokens have their own row, since its main row is cached only up to 63 bytes.

Rulings have no token. The first one wins, so their order needs none, and a token for each subject would make rulings on many of its doubts fence one another.

## What each part gains

Nine tests of late commands were run twice with parts taken out.

| Left in | Tests that fail |
| --- | --- |
| Only the sender's stopping | 2: a call that was held in a stalled link, and the refused removal |
| That, and tokens that only the server takes | The same 2. A server that gets a call late takes a fresh token for it. |
| The receivers' checks and the client's tokens, with a sender that sends each post and server state again a second later | None |
| All | None |

Seeds 32480, 700132 and 700532 then passed 25 runs each. The last two had failed rarely, so that says little about them.

## Wrong guesses

The first limit on a request's wait on its host was 10 s, like that of a hop. A handler that hangs is left behind only after 30 s, so the request behind it was refused, and a test of that
failed. The limit is now a minute, or `queue_seconds` if that is less.

Then 1 of 60 seeded days with long cuts (910011) ran a request with 2 s to live over 9 s late. It took three tries.

| Change | Runs of 12 that failed | What it was |
| --- | --- | --- |
| None | 9 | |
| The host times such a request by the real clock | 8 | Its sweep had timed the wait only to 5 s. That was loose, and not the cause. |
| A step bears a validity until its epoch is known to have begun | 9 | Steps were thought safe, since a host that is cut off is fenced. But a shard can fence only a run that it knows, so a run's first step waited out any cut. A new test showed it. |
| A validity holds only in its leader's term, and the shard's clock counts a gap with no majority | 0 | The step was judged at 1,540 ms on a shard that was 12 s old. |

A new leader went on from the last reading that it applied, plus the time since it applied it. A batch that had waited in the log for a majority was applied late, so the whole gap was lost. Queued requests
outlived their time the same way, in 4 runs of 4 of a new test. The last row was measured with a first mend of that; [site-time.md](site-time.md) has the one that was kept.
A restart can still take time from the clock, which is why a validity names its term. That also replaced two special cases, for outages and for readings from the future.

A host works out a step's validity from its load's reading plus its own time since, so that a slow restore does not use it up.

## What remains

A single HTTP or gRPC call has no earlier answer to take a reading from, so its time counts from when the server reads it. A caller that needs order there takes a token.

A step that was decided in time may be saved late, if its shard has no majority meanwhile. No lookup can deny it during that time.
