package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

const (
	// A replica keeps what it has applied for recentFor, as long as a backup has asked for its log within that time.
	// That reaches back to a continuous backup's last point, from which its next keeper goes on.
	recentFor   = 12 * time.Second
	recentBytes = 12 << 20
)

// recentLog spares a backup that keeps up a disk read for each entry. The log itself is not in the page cache.
type recentLog struct {
	wantedUntil atomic.Int64

	mu sync.Mutex
	// The spans follow one another from after.
	after multiraft.Mark
	spans []span
	bytes int
}

// span is what one call of Apply took.
type span struct {
	at        time.Duration
	proposals [][]byte
	bytes     int
	through   multiraft.Mark
}

func (l *recentLog) add(after multiraft.Mark, entries []multiraft.Entry, through multiraft.Mark, now time.Duration) {
	until := time.Duration(l.wantedUntil.Load())
	if until == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if now > until || len(l.spans) == 0 || l.spans[len(l.spans)-1].through.Index != after.Index {
		l.after, l.spans, l.bytes = after, nil, 0
	}
	if now > until {
		l.wantedUntil.CompareAndSwap(int64(until), 0)
		return
	}
	s := span{at: now, through: multiraft.Mark{Index: through.Index, Term: through.Term}}
	for _, e := range entries {
		s.proposals, s.bytes = append(s.proposals, slices.Clone(e.Data)), s.bytes+len(e.Data) // It may point into a larger frame.
	}
	l.spans, l.bytes = append(l.spans, s), l.bytes+s.bytes
	for len(l.spans) > 0 && (l.bytes > recentBytes || now-l.spans[0].at > recentFor) {
		l.after, l.bytes = l.spans[0].through, l.bytes-l.spans[0].bytes
		l.spans[0], l.spans = span{}, l.spans[1:]
	}
}

// read gives whole spans only, and so perhaps nothing.
func (l *recentLog) read(after multiraft.Mark, through, bytes uint64) (proposals [][]byte, reached multiraft.Mark) {
	l.mu.Lock()
	defer l.mu.Unlock()
	isAfter := func(m multiraft.Mark) bool { return m.Index == after.Index && m.Term == after.Term }
	first, size := slices.IndexFunc(l.spans, func(s span) bool { return isAfter(s.through) })+1, uint64(0)
	if reached = after; first == 0 && !isAfter(l.after) {
		return nil, after
	}
	for _, s := range l.spans[first:] {
		if s.through.Index > through || size >= bytes {
			break
		}
		proposals, size, reached = append(proposals, s.proposals...), size+uint64(s.bytes), s.through
	}
	return proposals, reached
}

// KeepLog has the replica keep the last seconds of its log in memory, for a while.
func (r *Replica) KeepLog() { r.recent.wantedUntil.Store(int64(r.Clock.Uptime() + recentFor)) }

// Committed is multiraft.Group.Committed, from memory if it can be.
func (r *Replica) Committed(after multiraft.Mark, through, bytes uint64) ([][]byte, multiraft.Mark, error) {
	r.KeepLog()
	if proposals, reached := r.recent.read(after, through, bytes); reached.Index > after.Index || after.Index >= through {
		return proposals, reached, nil
	}
	return r.group.Committed(after, through, bytes)
}
