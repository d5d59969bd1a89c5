package route

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// This file keeps callers' reads from jamming a slow link.

// guestPageBytes crosses the slowest link between sites before a client loses patience. An entry may be larger.
const guestPageBytes = 32 << 10

// shorten gives another site's reader a short page, so that it keeps its progress, and holds up little else.
func (r *Router) shorten(to string, q *pb.Query, answer *pb.Answer) *pb.Answer {
	page := answer.GetJournal()
	if !q.Reader || page == nil {
		return answer
	}
	if r.roster.View().Heard[to].GetGuest() {
		count := 0
		for size := 0; count < len(page.Entries); count++ {
			if size += page.Entries[count].SizeVT(); size > guestPageBytes && count > 0 {
				break
			}
		}
		page.Entries = page.Entries[:count]
	}
	return answer
}

// Arriving reports whether part of a message has come from a shard's leader, and the rest is on its way.
func (r *Router) Arriving(shard uint32) bool {
	return r.mesh.Arriving(r.roster.View().Leaders[shard].Link.Name)
}

// askedReads is about the reads of the subjects that have one hash.
type askedReads struct {
	open atomic.Int32
	// abandonedUntil is when the answer must have come of one whose reader left while something was arriving.
	abandonedUntil atomic.Pointer[time.Time]
}

func (a *askedReads) unanswered() bool {
	until := a.abandonedUntil.Load()
	return a.open.Load() > 0 || until != nil && time.Now().Before(*until)
}

// BeginRead holds back the retry of a read whose answer may still be arriving, since each would put another on the link.
func (r *Router) BeginRead(ctx context.Context, shard uint32, subject string) (end func()) {
	asked := &r.asked[xxhash.Sum64String(subject)%uint64(len(r.asked))]
	for asked.unanswered() && r.Arriving(shard) {
		if !syncx.Sleep(ctx, retryPause) {
			return func() {}
		}
	}
	asked.open.Add(1)
	asked.abandonedUntil.Store(nil)
	return func() {
		if ctx.Err() != nil && r.Arriving(shard) {
			asked.abandonedUntil.Store(new(time.Now().Add(limits.Crossing(limits.PageBytes))))
		}
		asked.open.Add(-1)
	}
}
