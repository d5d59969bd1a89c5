package dispatch

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// This file finds the holders of subjects that this host does not have in memory. After a failover that is all of a shard's
// requests at once, so they stay a batch: as far as the leader's memory can answer, they are placed together. One subject's keep their order.

// seeking has a shard's visits that wait for its leader's memory.
type seeking struct {
	// count is of those that wait or are being placed.
	count atomic.Int32

	mu        sync.Mutex
	waiting   []visit
	bySubject map[string]int
	// added wakes the shard's goroutine, and is nil until there is one.
	added syncx.Bell
}

// isSought reports whether an earlier request or wake of a subject has yet to be placed.
func (d *desk) isSought(id string) bool {
	if s := &d.seeking; s.count.Load() > 0 {
		s.mu.Lock()
		sought := s.bySubject[id] > 0
		if s.mu.Unlock(); sought {
			return true
		}
	}
	return d.lookups.has(id) // It is looked at second, since a visit goes there before it leaves here.
}

// seek places visits at once, up to the first that would have to wait. Its caller carries others' traffic.
func (d *desk) seek(visits []visit) {
	var out placed
	for ; len(visits) > 0; visits = visits[1:] {
		id := visits[0].req.Subject
		if d.isSought(id) || !d.placeAtHand(visits[0], d.Leader.CachedAuthority(d.shard, id), &out) {
			break
		}
	}
	d.finish(out)
	d.seekLater(visits)
}

// placeAtHand reports false if that needs more than an authority, which may be nil.
func (d *desk) placeAtHand(v visit, authority *pb.Authority, out *placed) bool {
	if authority == nil {
		return false
	}
	asked := false
	at, refused := d.placeBy(authority, v.req.Subject, v.req.Command, func(*pb.Query) *pb.Answer {
		asked = true
		return nil
	})
	if !asked && d.goTo(at, refused, v, &out.back) {
		out.here = append(out.here, v)
	}
	return !asked
}

// placed is what has come of some visits: those that this process's host is to run, and the rest.
type placed struct {
	here []visit
	back returns
}

func (d *desk) finish(out placed) {
	d.handOn(out.here)
	out.back.flush()
}

// seekLater leaves visits to the shard's goroutine.
func (d *desk) seekLater(visits []visit) {
	s := &d.seeking
	if len(visits) == 0 {
		return
	}
	if s.count.Load()+d.lookups.pending.Load() >= maxLookups {
		for _, v := range visits {
			v.done(refusal.Receipt(errSlowLookups))
		}
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.added == nil {
		s.added, s.bySubject = syncx.NewBell(), map[string]int{}
		d.tasks.Go(d.serveSeeking)
	}
	for _, v := range visits {
		s.bySubject[v.req.Subject]++
	}
	s.count.Add(int32(len(visits)))
	s.waiting = append(s.waiting, visits...)
	s.added.Ring()
}

func (d *desk) serveSeeking(ctx context.Context) {
	for s := &d.seeking; ; {
		select {
		case <-ctx.Done():
			return
		case <-s.added:
		}
		s.mu.Lock()
		visits := s.waiting
		s.waiting = nil
		s.mu.Unlock()

		d.placeTogether(visits)

		s.mu.Lock()
		for _, v := range visits {
			if s.bySubject[v.req.Subject]--; s.bySubject[v.req.Subject] == 0 {
				delete(s.bySubject, v.req.Subject)
			}
		}
		s.count.Add(-int32(len(visits)))
		s.mu.Unlock()
	}
}

// placeTogether leaves to the lookups those that may need the disk, with the same subjects' later ones.
func (d *desk) placeTogether(visits []visit) {
	ids := make([]string, len(visits))
	for i, v := range visits {
		ids[i] = v.req.Subject
	}
	authorities := d.Leader.AuthoritiesAtHand(d.shard, ids)
	var out placed
	var rest []visit
	left := map[string]bool{}
	for i, v := range visits {
		if authorities == nil || left[ids[i]] || d.lookups.has(ids[i]) || !d.placeAtHand(v, authorities[i], &out) {
			left[ids[i]], rest = true, append(rest, v)
		}
	}
	d.finish(out)
	for _, v := range rest {
		d.lookUp(v)
	}
}
