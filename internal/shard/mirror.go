package shard

import (
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Mirror is a tractor's copy of what the shard holds for one subject. It checks
// steps by the shard's own rules, but makes nothing up: only a step fires a timer,
// and its inbox holds only what Stock copies there. It keeps neither history
// nor request ids, and is not safe for concurrent use.
//
// Its methods panic only if its own memory is inconsistent.
type Mirror struct {
	m *Machine
	h *head
	// putOff names the commitments whose handlers are.
	putOff []string
}

// NewMirror starts from an image, whose snapshot, tail and inbox it ignores. It judges by the rules of a format.
func NewMirror(subject string, image *pb.Image, format uint32) *Mirror {
	tables := new(mirrorTables)
	m, err := Open(tables)
	must(err)
	m.tables, m.target, m.spare = tables, tables, new(spares)
	m.buffer, m.timerCopies = nil, nil
	m.format, m.mirrors = format, true
	h := m.head(subject)
	h.Epoch, h.rare().PinnedTo = max(image.Authority.GetEpoch(), image.EpochFloor), image.Authority.GetPinnedTo()
	if holder := image.Authority.GetHolder(); holder != nil {
		m.runs.register(holder.Id, holder.Host)
		h.Run = holder.Id
	}
	if image.Position > 0 {
		h.position = image.Position
		copy(h.hash[:], image.Hash)
	}
	r := &Mirror{m: m, h: h}
	r.add(image.Commitments, image.Timers)
	if image.Labels != nil {
		m.replaceLabels(subject, nil, nil, image.Labels)
	}
	return r
}

func (r *Mirror) add(commitments []*tesselv1.Commitment, timers []*tesselv1.SetTimer) {
	d := r.m.spare.newDraft()
	d.head = r.h
	ordinal := r.h.Opened
	for _, c := range commitments {
		if e := r.m.commitments.edit(d, c.Id); e.after == nil {
			ordinal++
			e.after = &commitment.Record{Commitment: c, Ordinal: ordinal}
		}
	}
	for _, set := range timers {
		r.m.schedule.editTimer(d, set.Timer.Name).after = set
	}
	d.weighCommitments()
	r.m.commitments.commit(d)
	r.m.schedule.commitTimers(d)
	for _, c := range commitments {
		if c.HandlerFailures > 0 {
			r.notePutOff(c.Id)
		}
	}
}

func (r *Mirror) notePutOff(id string) {
	switch i, is := slices.Index(r.putOff, id), commitment.HandlerIsPutOff(r.Commitment(id)); {
	case is && i < 0:
		r.putOff = append(r.putOff, strings.Clone(id))
	case !is && i >= 0:
		r.putOff = slices.Delete(r.putOff, i, i+1)
	}
}

// PutOffHandlers lists the commitments, settled or not, whose handlers are put off.
func (r *Mirror) PutOffHandlers() []string { return slices.Clone(r.putOff) }

// Raise has later steps judged by a newer format.
func (r *Mirror) Raise(format uint32) { r.m.format = format }

// Head returns the position and hash of the last step.
func (r *Mirror) Head() (uint64, chain.Hash) { return r.h.position, r.h.hash }

// Epoch is the latest that has begun.
func (r *Mirror) Epoch() uint64 { return r.h.Epoch }

// Holder is the run that holds the subject, or 0.
func (r *Mirror) Holder() uint64 { return r.h.Run }

// InboxEmpty reports whether all that was stocked has been taken.
func (r *Mirror) InboxEmpty() bool { return r.h.InboxItems == 0 }

// HasWork reports whether a timer is set, a commitment unsettled, or a handler put off.
func (r *Mirror) HasWork() bool { return r.h.TimerItems+r.h.UnsettledItems > 0 || len(r.putOff) > 0 }

// Waits reports whether a request has been stocked, and not yet taken.
func (r *Mirror) Waits(id *tesselv1.RequestID) bool { return r.m.waiting(r.h, aboutRequest(id)) != nil }

// Step checks and applies a step, whose decoded form is entry. A nil result means accepted.
func (r *Mirror) Step(step *pb.Step, entry *tesselv1.Entry) *pb.Result {
	if entry.Position <= r.h.position {
		return brokenChain("entry %d of %s is written already", entry.Position, r.h.subject)
	}
	if entry.Takes != 0 && entry.Request.GetId() != nil && entry.Request.Refusal == nil {
		// The real shard would let a tractor run it again, rather than reject its steps.
		if at := read[tesselv1.InboxItem](r.m.view, inboxKey(r.h.subject, entry.Takes)).GetAnsweredAt(); at != 0 {
			return refuse(AnsweredAt(at))
		}
	}
	if entry.Begin != nil {
		// Only the real shard ends the earlier run, and numbers the notice of that.
		r.h.Run, r.h.rare().PinnedTo = 0, ""
	}
	result := r.m.step(step, false)
	r.m.applied = Applied{}
	r.m.lanes.present = laneName{}
	r.m.lanes.Trim(0)
	for _, change := range entry.Commitments {
		if change.HandlerFailure != "" || len(r.putOff) > 0 {
			r.notePutOff(change.Id)
		}
	}
	return result
}

// Stock copies in inbox items, which must follow those stocked before. It stops
// at an item on a commitment that it lacks, and returns how many it took.
func (r *Mirror) Stock(stock *pb.Stock) (taken int) {
	r.add(stock.GetSettled(), nil)
	for _, item := range stock.GetItems() {
		if id := item.Needs(); id != "" && r.m.commitments.find(r.h.subject, id) == nil {
			break
		}
		r.h.LastSequence = item.Sequence - 1
		r.m.inboxes.enqueue(r.h, item)
		taken++
	}
	return taken
}

// Unstock gives up the items from the first request that can expire. It returns them, so that they can be fetched again.
func (r *Mirror) Unstock() []*tesselv1.InboxItem {
	items := r.Inbox(0).Items
	for len(items) > 0 && items[0].GetRequest().GetExpires() == nil {
		items = items[1:]
	}
	for _, item := range items {
		r.m.inboxes.dequeue(r.h, item)
	}
	if len(items) > 0 {
		r.h.LastSequence = items[0].Sequence - 1
		r.h.InboxFloor = min(r.h.InboxFloor, r.h.LastSequence)
	}
	return items
}

// Export returns what NewMirror and Stock need to make a copy. It leaves out the
// settled commitments that nothing waits for, unless they are named, so a copy is smaller.
func (r *Mirror) Export(kept ...string) (*pb.Image, *pb.Stock) {
	h, hash := r.h, r.h.hash
	image := &pb.Image{Authority: r.m.authority(h), Position: h.position, Hash: hash[:], Labels: r.m.labelsOf(h.subject)}
	r.m.commitments.unsettled(h, func(row *commitment.Record) bool {
		image.Commitments = append(image.Commitments, row.Commitment)
		return true
	})
	r.m.timers(h, func(set *tesselv1.SetTimer) bool {
		image.Timers = append(image.Timers, set)
		return true
	})
	stock := &pb.Stock{Items: r.Inbox(0).Items}
	needed := slices.Concat(r.putOff, kept)
	for _, item := range stock.Items {
		needed = append(needed, item.Needs())
	}
	for _, id := range needed {
		if c := r.Commitment(id); c.GetState().Settled() {
			stock.Settled = append(stock.Settled, c)
		}
	}
	return image, stock
}

// Inbox returns all the items after a sequence.
func (r *Mirror) Inbox(after uint64) *pb.Inbox {
	return r.m.inbox(r.h, after, page{items: unbounded, bytes: unbounded})
}

// Commitment returns nil for a commitment that the mirror lacks.
func (r *Mirror) Commitment(id string) *tesselv1.Commitment {
	return r.m.commitments.find(r.h.subject, id).GetCommitment()
}
