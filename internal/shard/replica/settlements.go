package replica

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

const (
	// keptSettlements is how far a watcher may fall behind before it must look at all that it waits for.
	keptSettlements = 8 << 10
	// looksAtOnce is how many of a server's cores all watchers together can take from its writers.
	looksAtOnce = 2
)

// settlements has the latest of a tenure, for the processes in which requests wait for some.
type settlements struct {
	noted syncx.Signal

	mu      sync.Mutex
	latest  fifo.Queue[subject.Hash]
	through uint64
}

func (s *settlements) note(hashes []subject.Hash) {
	if len(hashes) == 0 {
		return
	}
	defer s.noted.Fire()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.through += uint64(len(hashes))
	for _, hash := range hashes {
		if s.latest.Len() == keptSettlements {
			s.latest.Pop()
		}
		s.latest.Push(hash)
	}
}

func (s *settlements) since(term uint64, ask *pb.WatchSettlements) *pb.Settlements {
	s.mu.Lock()
	defer s.mu.Unlock()
	news, kept := &pb.Settlements{Term: term, Through: s.through}, s.latest.Items()
	if news.Gap = ask.Term != term || s.through-ask.After > uint64(len(kept)); !news.Gap {
		for _, hash := range kept[len(kept)-int(s.through-ask.After):] {
			news.Hashes = append(news.Hashes, uint64(hash))
		}
	}
	return news
}

// watchSettlements returns nil unless this replica leads. A settlement is final, so it asks no quorum.
func (r *Replica) watchSettlements(ctx context.Context, q *pb.Query, turns chan struct{}) *pb.Answer {
	t, ask := r.tenure.Load(), q.GetSettlements()
	if t == nil {
		return nil
	}
	if len(ask.Look) > 0 {
		return r.look(ctx, t, ask.Look, turns)
	}
	noted := t.settlements.noted.Next()
	news := t.settlements.since(t.term, ask)
	if !news.Gap && len(news.Hashes) == 0 {
		select {
		case <-noted:
			news = t.settlements.since(t.term, ask)
		case <-time.After(time.Duration(q.WaitMs) * time.Millisecond):
		case <-t.ended:
		case <-ctx.Done():
		}
	}
	return &pb.Answer{Answer: &pb.Answer_Settlements{Settlements: news}}
}

func (r *Replica) look(ctx context.Context, t *tenure, wanted []*tesselv1.GetCommitmentRequest, turns chan struct{}) *pb.Answer {
	if !take(ctx, turns) {
		return nil
	}
	defer func() { <-turns }()
	page, bytes := &pb.Settlements{Term: t.term}, 0
	for i, answer := range r.state.CommitmentsAtHand(wanted) {
		one := wanted[i]
		if q := (&pb.Query{Query: &pb.Query_Commitment{Commitment: one}, Relaxed: true}); answer == nil {
			answer = r.query(store.Near, q) // One that is in the archive must not hold up the rest.
		} else {
			answer = r.asLeader(ctx, t, q, answer)
		}
		found := cmp.Or(answer.GetCommitment(), new(tesselv1.Commitment))
		switch {
		case isUnavailable(answer) && commitment.OriginOf(one.Id).IsIn(one.Subject):
			found.Id = one.Id
		case answer == nil, isUnavailable(answer):
			return answer
		}
		page.Found = append(page.Found, found)
		if bytes += found.SizeVT(); bytes >= limits.PageBytes {
			break
		}
	}
	return &pb.Answer{Answer: &pb.Answer_Settlements{Settlements: page}}
}
