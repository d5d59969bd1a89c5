package replica

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/store"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

const (
	// excerptTime bounds how long a command waits for entries from elsewhere. Its sender's later commands wait too.
	excerptTime = 250 * time.Millisecond
	// An excerpt is fetched for up to excerptFetchTime, and kept for excerptLife after the last command that asked for it.
	excerptFetchTime = time.Minute
	excerptLife      = 10 * time.Second
	mostExcerpts     = 64
)

// excerpts are those that come from the archive or another server. A fetch goes on without the command, whose repeat finds it done.
type excerpts struct {
	mu      sync.Mutex
	fetches map[excerptKey]*excerptFetch
	// slow says that the last fetch took too long, so that no command waits for the next.
	slow atomic.Bool
}

// excerptKey leaves out the count, which grows with a tractor's backlog.
type excerptKey struct {
	subject, commitment string
	first               uint64
	whole               bool
}

type excerptFetch struct {
	asked   syncx.Bell
	done    chan struct{}
	excerpt *pb.Excerpt
	err     error
	// used says that a command has had it, so that it may make way for another.
	used atomic.Bool
	// dropped is closed once it has made way.
	dropped chan struct{}
}

// makeRoom drops an excerpt that has been used, if there is one.
func (e *excerpts) makeRoom() bool {
	for key, f := range e.fetches {
		if f.used.Load() {
			close(f.dropped)
			delete(e.fetches, key)
			return true
		}
	}
	return false
}

var errExcerptPending = errors.New("a sealed file has yet to be fetched")

func (r *Replica) excerpt(ctx context.Context, lack *pb.Excerpt) (*pb.Excerpt, error) {
	if excerpt, err := r.state.Excerpt(store.Near, lack); err == nil || refusal.Is(err, refusal.Expired) {
		return excerpt, err
	}
	if lack.Row != nil {
		return r.awaitRow(lack)
	}
	return r.awaitExcerpt(ctx, lack)
}

func (r *Replica) awaitExcerpt(ctx context.Context, lack *pb.Excerpt) (*pb.Excerpt, error) {
	f := r.fetchExcerpt(lack)
	if f == nil {
		return nil, errExcerptPending
	}
	if !r.excerpts.slow.Load() {
		select {
		case <-f.done:
		case <-ctx.Done():
		case <-time.After(excerptTime):
			r.excerpts.slow.Store(true)
		}
	}
	select {
	case <-f.done:
		f.used.Store(true)
		return f.excerpt, f.err
	default:
		return nil, errExcerptPending
	}
}

// fetchExcerpt returns nil if there is no room for another fetch.
func (r *Replica) fetchExcerpt(lack *pb.Excerpt) *excerptFetch {
	all, key := &r.excerpts, excerptKey{lack.Subject, lack.Commitment, lack.First, lack.Count == 1}
	all.mu.Lock()
	defer all.mu.Unlock()
	if f := all.fetches[key]; f != nil {
		f.asked.Ring()
		return f
	}
	if len(all.fetches) == mostExcerpts && !all.makeRoom() {
		return nil
	}
	if all.fetches == nil {
		all.fetches = map[excerptKey]*excerptFetch{}
	}
	f := &excerptFetch{asked: syncx.NewBell(), done: make(chan struct{}), dropped: make(chan struct{})}
	all.fetches[key] = f
	r.tasks.Go(func(ctx context.Context) {
		r.keepExcerpt(ctx, f, lack)
		all.mu.Lock()
		defer all.mu.Unlock()
		if all.fetches[key] == f {
			delete(all.fetches, key)
		}
	})
	return f
}

func (r *Replica) readExcerpt(ctx context.Context, lack *pb.Excerpt) (*pb.Excerpt, error) {
	ctx, cancel := context.WithTimeout(ctx, excerptFetchTime)
	defer cancel()
	if lack.Row != nil { // So that an operator is told which file it waits for.
		ctx = segment.TellingLosses(ctx, false)
	}
	return r.state.Excerpt(ctx, lack)
}

func (r *Replica) keepExcerpt(ctx context.Context, f *excerptFetch, lack *pb.Excerpt) {
	began := time.Now()
	f.excerpt, f.err = r.readExcerpt(ctx, lack)
	r.excerpts.slow.Store(time.Since(began) > excerptTime)
	for close(f.done); f.err == nil; {
		select {
		case <-f.asked:
		case <-f.dropped:
			return
		case <-time.After(excerptLife):
			return
		case <-ctx.Done():
			return
		}
	}
}
