package shard

import (
	"cmp"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// renew logs a tractor's lease, so that a successor waits only for what is left of it.
func (rs *runStore) renew(id uint64) {
	if run := rs.live[id]; run.GetHost().IsTractor() && run.RenewedMs != rs.clock {
		run.RenewedMs = rs.clock
		rs.write(liveRunTable.key().number(id), run)
		rs.listRuns()
	}
}

// LeaseEnd is when, by the shard's clock, a lease granted at from has surely lapsed.
func LeaseEnd(host *tesselv1.Host, from uint64) uint64 {
	lease := uint64(host.GetLeaseMs())
	drift := (lease + 99) / 100
	return from + lease + drift
}

// leaseStart is the latest time at which a run may have been granted a lease.
func (v *view) leaseStart(run *pb.RunRow) uint64 {
	if run.Host.IsTractor() {
		return run.RenewedMs
	}
	return min(cmp.Or(run.GrantedBeforeMs, v.clock), v.clock)
}

func (v *view) standing(h *head, q *pb.GetStanding) *pb.Answer {
	s := &pb.Standing{Authority: v.authority(h), Position: h.position, QuietMs: v.quiet(h), EpochFloor: v.restoration().GetEpochFloor()}
	if s.Authority.Stale { // What it took would count as an echo.
		s.Inbox, s.QuietMs = new(pb.Inbox), max(s.QuietMs, staleQuiet(s.Authority.Holder.Host))
	} else if s.Authority.Holder.GetHost().IsTractor() {
		s.Inbox = v.screenedInbox(h, q.InboxAfter, pageOf(0), itemScreenFor(s.Authority.Holder.Host))
		v.addSettled(h, s)
		s.MoveWaits = v.waiting(h, aboutMove()) != nil
	}
	if q.Tractor != "" {
		s.Runs = v.runsOf(h, q.Tractor)
	}
	if q.SilentDocked {
		s.SilentDocked = v.dockedRuns(h)      // The leader takes out those that it hears.
		s.HeardEarlier = v.awaitedTractors(h) // And of these, those that it does not.
	}
	return &pb.Answer{Answer: &pb.Answer_Standing{Standing: s}}
}

// addSettled adds what a tractor needs to take the inbox's items with no link.
func (v *view) addSettled(h *head, s *pb.Standing) {
	room := pageOf(0)
	for i, item := range s.Inbox.Items {
		if item.Needs() == "" {
			continue
		}
		c := v.commitments.named(h.subject, item.Needs()).Commitment
		if c.State.Settled() && !gather(&room, &s.Settled, c) {
			s.Inbox.Items, s.Inbox.More = s.Inbox.Items[:i], true
			return
		}
	}
}

func (v *view) runsOf(h *head, tractor string) (runs []*pb.Run) {
	add := func(id uint64, run *pb.RunRow) {
		if run.GetHost().IsTractor() && run.Host.Name == tractor {
			runs = append(runs, &pb.Run{Id: id, Host: run.Host})
		}
	}
	v.scanUnder(liveRunTable.key(), func(id, row []byte) bool {
		add(decodeNumber(id), decode[pb.RunRow](row))
		return true
	})
	return append(runs, slices.DeleteFunc(v.awaitedTractors(h), func(run *pb.Run) bool { return run.Host.Name != tractor })...)
}

// awaitedTractors lists the tractors' runs that a successor waits for.
func (v *view) awaitedTractors(h *head) (runs []*pb.Run) {
	for _, barrier := range h.rare().Barriers {
		if !v.stands(barrier) {
			continue
		}
		if host := v.run(barrier.Run).GetHost(); host.IsTractor() {
			runs = append(runs, &pb.Run{Id: barrier.Run, Host: host})
		}
	}
	return runs
}

func (v *view) base(h *head, q *pb.GetBase) *pb.Answer {
	// A server of the last release still passes such a tractor's calls on.
	if runs := version.Of(q.Version); version.TooOld(runs) {
		return Refused(invalid("a tractor of version %d is given no subject; upgrade it", runs))
	}
	image := v.load(h, new(pb.Load)).GetImage()
	image.Inbox, image.Labels = nil, v.labelsOf(h.subject)
	base := &pb.Base{Image: image, EpochFloor: v.restoration().GetEpochFloor(), Reserved: v.reserved(h), AbandonedUnixMs: v.abandonment().GetUnixMs()}
	stretch := &pb.Recall{Subject: h.subject, Through: h.position, Version: q.Version}
	// Otherwise the tractor's position is one of another history.
	if q.EpochFloor == base.EpochFloor {
		stretch.After = q.RequestsAfter
	}
	room := page{items: unbounded, bytes: recallBytes}
	// The tractor learns what is unread later, and until then asks the site about each id.
	base.Rest, _ = v.requestsIn(h, stretch, func(entry *tesselv1.Entry) bool {
		remembered := Remember(entry)
		remembered.Contested = v.tookID(h, entry)
		return !v.decides(h, entry) || gather(&room, &base.Requests, remembered)
	})
	return &pb.Answer{Answer: &pb.Answer_Base{Base: base}}
}
