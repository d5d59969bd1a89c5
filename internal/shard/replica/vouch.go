package replica

import (
	"context"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Only a leader answers. So a replica whose state comes from its disk, or that differed when it was last
// compared, has the others vouch for its trail before it leads. One that they have outvoted leads no more.
const (
	vouchAskEvery = 100 * time.Millisecond
	// After vouchPatience no majority has said which replica is right, and the shard goes on.
	vouchPatience = 2 * time.Second
)

// Weighed says whether another replica's latest digest agreed with this server's.
func (s *Set) Weighed(shard uint32, agreed bool) {
	if r := s.Get(shard); r != nil {
		r.comparison.unvouched.Store(!agreed)
		r.comparison.weighed.Ring()
		r.group.Notify()
	}
}

// mayLead reports whether a tenure may begin or go on. Otherwise it has seekVoucher run.
func (r *Replica) mayLead(term uint64) bool {
	c := &r.comparison
	if !r.Outvoted(r.shard) {
		t := r.tenure.Load()
		if !c.unvouched.Load() || t != nil && t.term == term || c.unprovenInTerm.Load() == term || !shard.LeavesTrail(r.state.Rules()) {
			return true
		}
	}
	if len(r.group.Status().Voters) < 2 {
		return true
	}
	r.endTenure()
	c.doubted.Ring()
	return false
}

// askForTrails returns the batch at which each replica digests its trail alone, if one is due.
func (r *Replica) askForTrails() []byte {
	if r.Paused(r.shard) || !r.comparison.trailsDue.Swap(false) {
		return nil
	}
	return pb.Encode(&pb.Batch{Format: r.state.Rules(), Compare: new(pb.Slice)})
}

// seekVoucher returns once this replica may lead, or Raft has another leader.
func (r *Replica) seekVoucher(ctx context.Context) {
	c, term := &r.comparison, r.group.Status().Term
	defer r.group.Notify()
	again := time.NewTicker(vouchAskEvery)
	defer again.Stop()
	for began, due := time.Now(), true; ctx.Err() == nil; {
		switch status := r.group.Status(); {
		case status.Leader != r.Self || status.Term != term || len(status.Voters) < 2:
			return
		case r.Outvoted(r.shard):
			for _, f := range status.Followers {
				if f.CaughtUp && slices.Contains(status.Voters, f.ID) {
					r.group.Transfer(f.ID)
				}
			}
		case !c.unvouched.Load(), c.unprovenInTerm.Load() == term:
			return
		case time.Since(began) >= vouchPatience:
			c.unprovenInTerm.Store(term)
			return
		case due:
			c.trailsDue.Store(true)
			r.group.Notify()
		}
		select {
		case <-ctx.Done():
		case <-c.weighed:
			due = false
		case <-again.C:
			due = true
		}
	}
}
