package dispatch

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	lookupsAtOnce = 32
	maxLookups    = 1 << 18
)

// lookups runs the jobs that may read the disk to place a subject. Their callers carry others'
// traffic: a link's reader, a stream's reader, a shard's applier. One subject's jobs run in order.
type lookups struct {
	tasks   *syncx.Group
	pending atomic.Int32
	lines   [lookupsAtOnce]lookupLine
}

type lookupLine struct {
	mu sync.Mutex
	// The first job is running.
	jobs      fifo.Queue[lookup]
	bySubject map[string]int
	// added wakes the line's goroutine. That stays, since a new one would have to grow its stack for each job.
	added syncx.Bell
}

type lookup struct {
	subject string
	run     func()
}

// has reports whether a job for the subject is waiting or running.
func (l *lookups) has(id string) bool {
	if l.pending.Load() == 0 {
		return false
	}
	line := &l.lines[subject.Shard(id, lookupsAtOnce)]
	line.mu.Lock()
	defer line.mu.Unlock()
	return line.bySubject[id] > 0
}

// add reports false if too many jobs wait.
func (l *lookups) add(id string, run func()) bool {
	if l.pending.Add(1) > maxLookups {
		l.pending.Add(-1)
		return false
	}
	line := &l.lines[subject.Shard(id, lookupsAtOnce)]
	line.mu.Lock()
	defer line.mu.Unlock()
	if line.bySubject == nil {
		line.bySubject, line.added = map[string]int{}, syncx.NewBell()
		l.tasks.Go(func(ctx context.Context) { l.serve(ctx, line) })
	}
	line.bySubject[id]++
	line.jobs.Push(lookup{id, run})
	if line.jobs.Len() == 1 {
		line.added.Ring()
	}
	return true
}

func (l *lookups) serve(ctx context.Context, line *lookupLine) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-line.added:
			l.work(ctx, line)
		}
	}
}

func (l *lookups) work(ctx context.Context, line *lookupLine) {
	line.mu.Lock()
	defer line.mu.Unlock()
	for line.jobs.Len() > 0 && ctx.Err() == nil {
		job := line.jobs.First()
		line.mu.Unlock()
		job.run()
		line.mu.Lock()
		line.jobs.Pop()
		line.bySubject[job.subject]--
		if line.bySubject[job.subject] == 0 {
			delete(line.bySubject, job.subject)
		}
		l.pending.Add(-1)
	}
}
