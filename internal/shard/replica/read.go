package replica

import (
	"context"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// query returns nil unless this replica leads for as long as the answer needs it to.
func (r *Replica) query(ctx context.Context, q *pb.Query) *pb.Answer {
	t := r.tenure.Load()
	if t == nil || !q.Relaxed && r.group.Barrier(ctx) != nil {
		return nil
	}
	return r.confirmAbsence(ctx, t, q, r.ownAnswer(ctx, t, q))
}

func (r *Replica) ownAnswer(ctx context.Context, t *tenure, q *pb.Query) *pb.Answer {
	if q.GetOutcome() != nil && q.WaitMs > 0 {
		return r.awaitOutcome(ctx, t, q)
	}
	if q.GetCommitment() != nil && q.WaitMs > 0 {
		r.awaitSettlement(ctx, t, q)
	}
	if ask := q.GetLoss(); ask != nil {
		return r.answerLoss(ctx, t, ask)
	}
	read := q.GetJournal()
	if read == nil || q.WaitMs == 0 {
		return r.asLeader(ctx, t, q, r.askWithRuns(ctx, t, r.inThisHistory(q)))
	}
	grown, leave := r.followers.join(read.Subject)
	defer leave()
	answer := r.ask(ctx, q)
	if page := answer.GetJournal(); page == nil || len(page.Entries) > 0 || page.Snapshot != nil || read.FromHead {
		return answer
	}
	select {
	case <-grown:
		return r.ask(ctx, q)
	case <-time.After(time.Duration(q.WaitMs) * time.Millisecond):
	case <-t.ended:
	case <-ctx.Done():
	}
	return answer
}

// asLeader adds to an answer what only the leader knows.
func (r *Replica) asLeader(ctx context.Context, t *tenure, q *pb.Query, answer *pb.Answer) *pb.Answer {
	answer = t.outboxRelay.explain(r.withSurvivors(ctx, q, r.withAbandonments(answer)))
	return r.withBounds(r.withExpiries(t, r.withHearsay(t, q, r.withRetryTimes(t, r.withDates(q, answer)))))
}

func (r *Replica) ask(ctx context.Context, q *pb.Query) *pb.Answer {
	return r.readers.ask(ctx, q, r.state.Ask)
}

// awaitSettlement returns once a commitment is settled, or the query has waited enough. It may not exist yet.
func (r *Replica) awaitSettlement(ctx context.Context, t *tenure, q *pb.Query) {
	// A busy subject grows far more often than its waiters need to look.
	const longestPause = 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, time.Duration(q.WaitMs)*time.Millisecond)
	defer cancel()
	settledOrOver := func() bool {
		grown, leave := r.followers.join(q.Subject())
		defer leave()
		// One that is not at hand is folded.
		if answer := r.state.Ask(ctx, atHand(q)); answer.GetCommitment().GetState().Settled() || isUnavailable(answer) {
			return true
		}
		select {
		case <-grown:
			return false
		case <-t.ended:
		case <-ctx.Done():
		}
		return true
	}
	for began := time.Now(); !settledOrOver(); {
		if waited := time.Since(began); waited > longestPause {
			syncx.Sleep(ctx, min(waited/16, longestPause))
		}
	}
}

// withValidity answers a query, which may be empty, and dates the answer by the shard's clock.
func (r *Replica) withValidity(ctx context.Context, q *pb.Query) *pb.Answer {
	t, answer := r.tenure.Load(), new(pb.Answer)
	if t == nil {
		return nil
	}
	validity := pb.ValidFrom(t.term, t.clock(r.Clock.Uptime()))
	if q.Query != nil {
		answer = r.query(ctx, q)
	}
	if answer != nil {
		answer.Validity = validity
	}
	return answer
}

// followers are the readers who wait for a journal to grow.
type followers struct {
	mu      sync.Mutex
	waiting map[string]*crowd
}

type crowd struct {
	grown chan struct{}
	size  int
}

func (f *followers) join(subject string) (grown <-chan struct{}, leave func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.waiting == nil {
		f.waiting = map[string]*crowd{}
	}
	c := f.waiting[subject]
	if c == nil {
		c = &crowd{grown: make(chan struct{})}
		f.waiting[subject] = c
	}
	c.size++
	return c.grown, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if c.size--; c.size == 0 && f.waiting[subject] == c {
			delete(f.waiting, subject)
		}
	}
}

func (f *followers) notify(subjects []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.waiting) == 0 {
		return
	}
	for _, subject := range subjects {
		if c := f.waiting[subject]; c != nil {
			close(c.grown)
			delete(f.waiting, subject)
		}
	}
}
