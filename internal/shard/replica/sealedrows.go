package replica

import (
	"context"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

const (
	// rowTime is how long a claim waits for a sealed row. It allows only for another server, since the claim's outbox relay soon tries again.
	rowTime = 5 * time.Millisecond
	// A shard reads rowReaders rows at once. Up to mostSealedRows wait for that, or for their claims to come again.
	rowReaders     = 64
	mostSealedRows = 16384
)

// sealedRows are the rows about keys that come from the archive or another server. Unlike entries they are small, are wanted
// by thousands at once, and serve each claim twice: it comes again with the holder's word. So each takes its turn, and stays for excerptLife.
type sealedRows struct {
	mu      sync.Mutex
	fetches map[string]*rowFetch
	waiting fifo.Queue[*rowFetch]
	readers int
}

type rowFetch struct {
	lack *pb.Excerpt
	done chan struct{}
	// excerpt is set under the lock.
	excerpt *pb.Excerpt
	err     error
}

func (r *Replica) awaitRow(lack *pb.Excerpt) (*pb.Excerpt, error) {
	if f := r.fetchRow(lack); f != nil {
		select {
		case <-f.done:
			return f.excerpt, f.err
		case <-time.After(rowTime):
		}
	}
	return nil, errExcerptPending
}

// fetchRow returns nil if there is no room for another fetch.
func (r *Replica) fetchRow(lack *pb.Excerpt) *rowFetch {
	all := &r.sealedRows
	all.mu.Lock()
	defer all.mu.Unlock()
	switch f := all.fetches[string(lack.Row)]; {
	case f != nil && (f.excerpt == nil || f.excerpt.First == lack.First): // A seal makes void what was read before it.
		return f
	case f == nil && len(all.fetches) == mostSealedRows:
		return nil
	case all.fetches == nil:
		all.fetches = map[string]*rowFetch{}
	}
	f := &rowFetch{lack: lack, done: make(chan struct{})}
	all.fetches[string(lack.Row)] = f
	if all.waiting.Push(f); all.readers < rowReaders && r.tasks.Go(r.readRows) {
		all.readers++
	}
	return f
}

func (r *Replica) readRows(ctx context.Context) {
	for f := r.sealedRows.next(); f != nil; f = r.sealedRows.next() {
		excerpt, err := r.readExcerpt(ctx, f.lack)
		if err != nil && ctx.Err() == nil {
			r.unreadKeys.note(err, r.Clock.Uptime())
		}
		r.sealedRows.finish(f, excerpt, err)
	}
}

// next returns nil to a reader that is to end.
func (s *sealedRows) next() *rowFetch {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting.Len() == 0 {
		s.readers--
		return nil
	}
	return s.waiting.Pop()
}

func (s *sealedRows) finish(f *rowFetch, excerpt *pb.Excerpt, err error) {
	s.mu.Lock()
	f.excerpt, f.err = excerpt, err
	s.mu.Unlock()
	if close(f.done); err != nil {
		s.forget(f)
	} else {
		time.AfterFunc(excerptLife, func() { s.forget(f) })
	}
}

func (s *sealedRows) forget(f *rowFetch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fetches[string(f.lack.Row)] == f {
		delete(s.fetches, string(f.lack.Row))
	}
}
