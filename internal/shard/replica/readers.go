package replica

import (
	"context"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/threads"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

const (
	// leastTurns is for a server that has few cores. Others have a turn for every two.
	leastTurns = 2
	// turnWait is well within an asker's patience, so no page is built for one who has given up.
	turnWait = time.Second
	// farPages may wait at once for entries that are not on this server.
	farPages = 32
)

// readers gives turns to the pages that callers read from all of a server's shards. Loads and short lookups need none.
type readers struct {
	turns, far chan struct{}
	// search is the turn of the searches that follow a failover. All shards begin theirs together, and would take every core from callers.
	search chan struct{}

	mu sync.Mutex
	// lines keep one subject's readers to half of the turns, so that a crowd delays no other subject's.
	lines map[string]*line
}

type line struct {
	turns chan struct{}
	size  int
}

func newReaders() *readers {
	turns := max(threads.Most()/2, leastTurns)
	return &readers{turns: make(chan struct{}, turns), far: make(chan struct{}, farPages), search: make(chan struct{}, 1), lines: map[string]*line{}}
}

// ask puts a query to a store, in turn if it is for a caller's page.
func (r *readers) ask(ctx context.Context, q *pb.Query, ask func(context.Context, *pb.Query) *pb.Answer) *pb.Answer {
	if !q.Reader || q.GetOutcome() != nil {
		return ask(ctx, q)
	}
	if q.GetCommitment() != nil {
		if answer := ask(ctx, atHand(q)); !isUnavailable(answer) {
			return answer
		}
	}
	held := r.await(ctx, q.Subject())
	if held == nil {
		return shard.Refused(refusal.New(refusal.Overloaded, "the shard's leader has too many pages to read"))
	}
	defer func() { held() }()
	// A page that waits for another server or the archive must not keep a turn from those that do not.
	isFar := false
	return ask(segment.AskingLeave(ctx, func() bool {
		if !isFar {
			select {
			case r.far <- struct{}{}:
				held()
				held, isFar = func() { <-r.far }, true
			default:
			}
		}
		return isFar
	}), q)
}

// atHand is a query for a commitment that is refused as unavailable if it needs more than a few entries on this server.
func atHand(q *pb.Query) *pb.Query { return &pb.Query{Query: q.Query, Near: true} }

func isUnavailable(answer *pb.Answer) bool {
	return answer.GetRefusal().GetCode() == string(refusal.Unavailable)
}

// await returns the function that ends a turn, or nil if none came in time.
func (r *readers) await(ctx context.Context, subject string) (end func()) {
	ctx, cancel := context.WithTimeout(ctx, turnWait)
	defer cancel()
	l := r.join(subject)
	if take(ctx, l.turns) {
		if take(ctx, r.turns) {
			return func() {
				<-r.turns
				<-l.turns
				r.leave(subject, l)
			}
		}
		<-l.turns
	}
	r.leave(subject, l)
	return nil
}

// awaitSearch returns the function that ends a search's turn. A search goes on without one that is slow to come.
func (r *readers) awaitSearch(ctx context.Context) (end func()) {
	ctx, cancel := context.WithTimeout(ctx, turnWait)
	defer cancel()
	if !take(ctx, r.search) {
		return func() {}
	}
	return func() { <-r.search }
}

// take reports whether it got a turn before ctx ended.
func take(ctx context.Context, turns chan<- struct{}) bool {
	if ctx.Err() != nil {
		return false
	}
	select {
	case turns <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (r *readers) join(subject string) *line {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.lines[subject]
	if l == nil {
		l = &line{turns: make(chan struct{}, cap(r.turns)/2)}
		r.lines[subject] = l
	}
	l.size++
	return l
}

func (r *readers) leave(subject string, l *line) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if l.size--; l.size == 0 {
		delete(r.lines, subject)
	}
}
