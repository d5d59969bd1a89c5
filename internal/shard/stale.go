package shard

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A tractor has its own copies of its subject's work, which no abandonment marks. Its chain is stale until it takes the subject up again.
// The shard keeps a stale step that extends the journal, and counts it as an echo, since the lost steps may have held a takeover:
//
//   - its timers and messages are echoes;
//   - it starts no action, since each answer makes the tractor wait for a whole lease, and none renews that;
//   - its commitments are judged as the tractor has them, and marked when the next holder begins.
//
// It rejects one that settles a commitment as no echo could be settled, since its handler has heard an outcome that may be untrue.
//
// A reboot begins an epoch too, but goes on with the chain. Only an entry that skips epochs, as a base tells it to, begins a new one.

// unmarked reports whether no holder has taken a subject up since the shard last lost steps.
func (v *view) unmarked(h *head) bool { return h.MarkedAt < v.abandonment().GetForcings() }

// After a restore or an abandonment, epochs go on from its time in Unix milliseconds, since what is left may know nothing of earlier losses.
// No subject begins an epoch each millisecond, so epochs rise through any losses, provided that nothing puts one ahead of the clock.

// floorOfAbandonment is the epoch floor of one at some time.
func (v *view) floorOfAbandonment(unixMS int64) uint64 {
	return max(uint64(unixMS), max(v.restoration().GetEpochFloor(), v.abandonment().GetEpochFloor())+pb.LeastEpochLeap)
}

// epochFloor is the epoch that a new chain's first follows. It differs for each abandonment, so that a base from before the latest begins nothing.
func (v *view) epochFloor(h *head) uint64 {
	if !v.unmarked(h) {
		return v.lastEpoch(h)
	}
	a := v.abandonment()
	return max(a.EpochFloor, v.lastEpoch(h)+a.Forcings)
}

// lastEpoch is the one that a subject's next follows.
func (v *view) lastEpoch(h *head) uint64 { return max(h.Epoch, v.restoration().GetEpochFloor()) }

// noteAbandonment gives a subject's next epoch, and shows its commitments as that will find them.
func (v *view) noteAbandonment(h *head, image *pb.Image) {
	if !v.unmarked(h) {
		return
	}
	image.EpochFloor = v.epochFloor(h)
	again := v.echoOfAbandonment()
	for i, c := range image.Commitments {
		c = c.CloneVT()
		c.EchoMs, c.EchoUntilUnixMs = again.of(c)
		image.Commitments[i] = c
	}
}

// takeUpOrStale is for a step that extends its journal. It marks the rest of the subject's work if the step begins a new chain.
// That does no harm if the step is then refused, since no stale one can follow.
func (rc *recovery) takeUpOrStale(d *draft) {
	h := d.head
	if !rc.unmarked(h) {
		return
	}
	if d.stale = d.entry.Begin == nil || d.byTractor && d.entry.Epoch == rc.lastEpoch(h)+1; !d.stale {
		rc.echoUnsettled(h, rc.echoOfAbandonment())
		rc.echoRetriesOf(h, rc.echoOfAbandonment())
	} else if d.entry.EndsEcho != nil { // The marking has dropped that ruling, which was about earlier echoes.
		d.entry = d.entry.CloneVT()
		d.entry.EndsEcho, d.entry.Takes = nil, 0
	}
}

// endStaleChain comes before a step's epoch begins.
func (rc *recovery) endStaleChain(d *draft) {
	if h := d.head; !d.stale && rc.unmarked(h) {
		h.MarkedAt, h.rare().StaleThrough = rc.abandonment().Forcings, d.entry.Epoch-1
	}
}

// checkStale judges a stale step's settlements.
func (rc *recovery) checkStale(d *draft) (denied *pb.Result) {
	if !rc.follows(staleStepsSettleSoundly) {
		return nil
	}
	for _, change := range d.entry.Commitments {
		if commitment.AssumesNoLoss(d.commitments.find(change.Id).after.Commitment, change) {
			denied = rc.denyStale(d.head)
			denied.Refusal = refusal.New(refusal.Fenced, "%s; they may have decided commitment %s otherwise than entry %d does", abandonedReason, change.Id, d.entry.Position)
			return denied
		}
	}
	return nil
}

// mayBeStale reports whether a commitment may have been settled by an unproven step, or by a stale chain of a format that did not check its settlements.
func (v *view) mayBeStale(h *head, c *tesselv1.Commitment) bool {
	settles := func(change *commitment.Change) bool { return change.Id == c.Id && change.GetSettle() != nil }
	return slices.ContainsFunc(v.cuts(h.subject), func(cut *pb.OutboxItem) (stale bool) {
		end := cut.Position + uint64(cut.Index)
		if cut.SettlesSoundly || end <= c.OpenedAt && !c.Reopened {
			return false
		}
		unread := stopsAtSealed(func() {
			v.checkedLinks(h, cut.Position-1, nil, func(link Link) bool {
				if entry := decode[tesselv1.Entry](link.Entry); cut.Index > 0 {
					stale = slices.ContainsFunc(entry.Commitments, settles)
				} else {
					stale = v.wasStale(h, entry) && (entry.Begin == nil || entry.Begin.Host.IsTractor())
				}
				return !stale && link.Position+1 < end
			})
		})
		return stale || unread != nil
	})
}

// echoStale makes echoes of what a stale step leaves behind.
func (rc *recovery) echoStale(d *draft) {
	again := rc.echoOfAbandonment()
	for _, e := range d.commitments.list {
		if e.before == nil {
			e.after.Commitment.Reopened = true
		}
	}
	for _, e := range d.timers.list {
		if e.after != nil && e.after != e.before {
			again.markTimer(e.after)
		}
	}
	// The lost steps may have used a key that this one takes to be unused.
	d.outboxItems = slices.DeleteFunc(d.outboxItems, func(out outgoing) bool { return out.outboxItem.GetUnclaim() != "" })
	for _, out := range d.outboxItems {
		if out.queue.kind == toSubject {
			out.outboxItem.EchoMs, out.outboxItem.EchoUntilUnixMs = again.of(out.outboxItem)
		}
	}
}

// wasStale holds for an entry of a stale chain, however late it comes.
func (v *view) wasStale(h *head, entry *tesselv1.Entry) bool {
	return v.unmarked(h) || entry.Epoch <= h.rare().StaleThrough
}

// staleQuiet is for how long a stale run must start no action: until any lease that it has is over.
func staleQuiet(host *tesselv1.Host) (ms uint64) { return LeaseEnd(host, 0) }

// denyStale names no holder, which the tractor would take for its twin.
func (rc *recovery) denyStale(h *head) *pb.Result {
	return &pb.Result{Verdict: pb.Verdict_FENCED, Epoch: h.Epoch, Refusal: refusal.New(refusal.Fenced, "%s, so %s must be taken up again", abandonedReason, h.subject)}
}
