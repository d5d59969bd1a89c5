package shard

import (
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/limits"
	"github.com/tessel-freight/tessel/internal/pb"
)

// renew logs a tractor's lease, so that a successor waits only for what is left of it.
func (m *Machine) renew(id uint64) {
	if run := m.live[id]; run.GetHost().IsTractor() && run.RenewedMs != m.clock {
		run.RenewedMs = m.clock
		m.write(liveRunTable.key().number(id), run)
		m.listRuns()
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
	return v.clock
}

func (v *view) standing(h *head, q *pb.GetStanding) *pb.Answer {
	s := &pb.Standing{Authority: v.authority(h.SubjectRow), Position: h.position, QuietMs: v.quiet(h)}
	if s.Authority.Holder.GetHost().IsTractor() {
		s.Inbox, s.EpochFloor = v.inbox(h, q.InboxAfter, pageOf(0)), v.restoration().GetEpochFloor()
		v.addSettled(h, s)
	}
	if q.Tractor != "" {
		s.Runs = v.runsOf(h, q.Tractor)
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
		c := v.indexedCommitment(h.subject, []byte(item.Needs())).Commitment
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
	for _, barrier := range h.Barriers {
		if v.stands(barrier) {
			add(barrier.Run, v.run(barrier.Run))
		}
	}
	return runs
}

func (v *view) base(h *head, q *pb.GetBase) *pb.Answer {
	image := v.load(h, new(pb.Load)).GetImage()
	image.Inbox = nil
	after := q.RequestsAfter
	if v.restoration() != nil {
		after = 0 // The tractor's position may be one of the earlier site's.
	}
	return &pb.Answer{Answer: &pb.Answer_Base{Base: &pb.Base{Image: image, Requests: v.recentRequests(h, after)}}}
}

const (
	recallStride = 512
	// recallGap is the most that the time between two entries counts for, since a
	// wall clock may have jumped. recallSlack makes up for several such jumps.
	recallGap   = time.Minute
	recallSlack = 5 * time.Minute
)

// recentRequests reads the journal backwards for the ids that travel with a
// tractor's subject, and returns them newest first.
func (v *view) recentRequests(h *head, after uint64) (recent []*pb.Remembered) {
	room := page{items: unbounded, bytes: limits.TractorRequestBytes / 2}
	var age time.Duration
	var later time.Time
	for end := h.position; end > after; {
		start := max(after, end-min(end, recallStride))
		var entries []*tesselv1.Entry
		v.links(h, start, func(link Link) bool {
			entry := decode[tesselv1.Entry](link.Entry)
			entry.Events, entries = nil, append(entries, entry)
			return link.Position < end
		})
		for _, entry := range slices.Backward(entries) {
			age += min(max(later.Sub(entry.Time.AsTime()), 0), recallGap)
			later = entry.Time.AsTime()
			if age > limits.TractorRequestMemory+recallSlack || v.decides(h, entry) && !gather(&room, &recent, Remember(entry)) {
				return recent
			}
		}
		end = start
	}
	return recent
}

// decides reports whether an entry has a request's result. One that only clears a copy from the inbox does not.
func (v *view) decides(h *head, entry *tesselv1.Entry) bool {
	id := entry.Request.GetId()
	if id == nil || entry.Takes == 0 || entry.Request.Refusal == nil {
		return id != nil
	}
	row := v.remember(h, id).row
	return row == nil || row.Position == entry.Position
}

// Remember returns what a tractor keeps of the request that an entry answers.
func Remember(entry *tesselv1.Entry) *pb.Remembered {
	return &pb.Remembered{Id: entry.Request.Id, Digest: entry.Request.Digest, Receipt: entry.Receipt()}
}
