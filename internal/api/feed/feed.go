// Package feed gives all of a site's saved entries as one stream that can be resumed.
// Each shard numbers its entries in the order of its log, and a cursor holds a number
// for each shard. A feed only ever pulls, so shards keep nothing for their readers.
package feed

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

const (
	maxKinds = 64
	// openingsAtOnce bounds the queries with which a feed starts.
	openingsAtOnce = 32
	// partsAtOnce bounds a feed's memory: a part is asked for only when fewer than this are unsent.
	partsAtOnce = 4
)

// Site is where a feed comes from.
type Site struct {
	Cluster, Name string
	Shards        int
	// Query asks a shard's leader, and fails with a refusal if none answers soon.
	Query func(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error)
	// Hold is told of each change in the memory that is kept for entries not yet sent. It may be nil.
	Hold func(change int)
}

// Follow sends an empty page as soon as every shard has accepted the cursor, and then
// pages as entries are saved. It fails rather than go on without one of the shards.
func (s Site) Follow(ctx context.Context, req *tesselv1.FollowFeedRequest, send func(*tesselv1.FeedPage) error) error {
	f, err := s.open(ctx, req)
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer func() { f.hold(-int(f.held.Load())) }()
	var pullers sync.WaitGroup
	defer pullers.Wait()
	defer fail(nil)
	for i, place := range f.places {
		count := f.counts[i]
		pullers.Go(func() { fail(f.pull(ctx, uint32(i), place, count)) })
	}
	return f.run(ctx, send)
}

// follower is one feed.
type follower struct {
	Site
	req   *tesselv1.FollowFeedRequest
	limit int
	// A puller takes one of the room's places before it asks for a part.
	room  chan struct{}
	parts chan part
	held  atomic.Int64

	// The rest has an item for each shard, and belongs to run. Goals are the counts at the start.
	places        []*pb.FeedPlace
	counts, goals []uint64
}

func (f *follower) hold(change int) {
	if f.held.Add(int64(change)); f.Hold != nil {
		f.Hold(change)
	}
}

func (s Site) open(ctx context.Context, req *tesselv1.FollowFeedRequest) (_ *follower, err error) {
	if err := checkKinds(req.Kinds); err != nil {
		return nil, err
	}
	f := &follower{
		Site: s, req: req, limit: int(min(cmp.Or(req.Limit, limits.PageItems), limits.PageItems)),
		room: make(chan struct{}, partsAtOnce), parts: make(chan part, partsAtOnce), counts: make([]uint64, s.Shards),
	}
	if f.places, err = s.start(req); err != nil {
		return nil, err
	}
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(openingsAtOnce)
	for i, place := range f.places {
		asking.Go(func() error {
			found, err := s.ask(ctx, uint32(i), &pb.Query{Query: &pb.Query_Feed{Feed: &pb.ReadFeed{After: place, FromOldest: req.Cursor == "" && !req.FromNow}}})
			f.places[i], f.counts[i] = found.GetThrough(), found.GetCount()
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	f.goals = slices.Clone(f.counts)
	return f, nil
}

func checkKinds(kinds []string) error {
	if len(kinds) > maxKinds {
		return refusal.New(refusal.Invalid, "there are %d kinds; the limit is %d", len(kinds), maxKinds)
	}
	for _, kind := range kinds {
		if err := subject.CheckLabel("kind", kind); err != nil {
			return refusal.New(refusal.Invalid, "%v", err)
		}
	}
	return nil
}

// start returns each shard's place, which is nil for "now".
func (s Site) start(req *tesselv1.FollowFeedRequest) ([]*pb.FeedPlace, error) {
	switch {
	case req.Cursor != "":
		return s.parseCursor(req.Cursor)
	case req.FromNow:
		return make([]*pb.FeedPlace, s.Shards), nil
	}
	return slices.Repeat([]*pb.FeedPlace{{}}, s.Shards), nil
}

func (s Site) ask(ctx context.Context, shard uint32, q *pb.Query) (*pb.FeedPart, error) {
	answer, err := s.Query(ctx, shard, q)
	for answer.GetFeed().GetFetching() {
		answer, err = s.Query(ctx, shard, q)
	}
	if found := answer.GetFeed(); err != nil || found != nil {
		return found, err
	}
	return nil, refusal.New(refusal.Internal, "shard %d did not answer with a part of its feed", shard)
}

// run sends the pullers' parts. A page without entries is sent only as the
// first, as the first that is caught up, or after a silence.
func (f *follower) run(ctx context.Context, send func(*tesselv1.FeedPage) error) error {
	silence := time.NewTimer(apiwire.FollowHeartbeat)
	defer silence.Stop()
	var taken []part
	for due, wasCaughtUp := true, false; ; {
		page, used := f.nextPage(taken)
		if due || len(page.Entries) > 0 || page.CaughtUp != wasCaughtUp {
			page.Cursor, wasCaughtUp = f.cursor(f.places), page.CaughtUp
			if err := send(page); err != nil || wasCaughtUp && f.req.UntilCaughtUp {
				return err
			}
			silence.Reset(apiwire.FollowHeartbeat)
		}
		for _, sent := range taken[:used] {
			f.hold(-sent.bytes)
			<-f.room
		}
		if due, taken = false, slices.Delete(taken, 0, used); len(taken) == 0 {
			select {
			case p := <-f.parts:
				taken = append(taken, p)
			case <-silence.C:
				due = true
			case <-ctx.Done():
				return refusal.From(context.Cause(ctx))
			}
		}
		for len(f.parts) > 0 {
			taken = append(taken, <-f.parts)
		}
	}
}

// nextPage moves past as many parts as fit in a page, and says how many.
func (f *follower) nextPage(parts []part) (page *tesselv1.FeedPage, used int) {
	page = &tesselv1.FeedPage{CaughtUp: true}
	for ; used < len(parts) && len(page.Entries)+len(parts[used].entries) <= f.limit; used++ {
		p := parts[used]
		page.Entries, f.places[p.shard], f.counts[p.shard] = append(page.Entries, p.entries...), p.through, p.count
	}
	for i, place := range f.places {
		page.CaughtUp = page.CaughtUp && place.Number >= f.goals[i]
		page.Behind += f.counts[i] - place.Number
	}
	return page, used
}
