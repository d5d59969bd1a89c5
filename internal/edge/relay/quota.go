package relay

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// What one tractor may take of a server, over all its links.
const (
	// maxLinks leaves room for a clone, and for links that the tractor has given up unheard.
	maxLinks = 4
	// maxHeldCalls and maxHeldBytes count calls until they are answered, though their link has ended.
	// They are twice uplink's MaxCalls and MaxCallBytes.
	maxHeldCalls = 2048
	maxHeldBytes = 6 * limits.SnapshotBytes
	// maxUnsentBytes has room for the largest answer.
	maxUnsentBytes = 4 * limits.SnapshotBytes

	// An answer's size is not known until it is made, so few are made at once.
	// A read may give a page, and a load a snapshot too.
	maxReads = 8
	maxLoads = 1
	// Waiting reads are apart, so that on-board followers hold up nothing else.
	maxWaitingReads = 32
)

// Past maxFleetBytes of calls in all, or of unread answers, only a tractor that holds under smallShare may add to it.
const (
	maxFleetBytes = 1 << 30
	smallShare    = 256 << 10
)

// quotas bounds the memory that tractors' calls take. A tractor is known by its subject, which its credential proves.
type quotas struct {
	// room is maxFleetBytes, except in tests.
	room int

	mu            sync.Mutex
	bySubject     map[string]*quota
	bytes, unsent int
}

// quota is one tractor's part. It lasts while the tractor has a link or a call.
type quota struct {
	all                        *quotas
	subject                    string
	reads, loads, waitingReads *semaphore.Weighted

	// Guarded by all.mu. The oldest link is first.
	links        []*link
	calls, bytes int
	// unsent is as of the last answer or heartbeat. It changes only under all.mu.
	unsent atomic.Int64
}

var errReplaced = errors.New("the tractor has newer links")

// join counts a link, and ends the tractor's oldest if it has too many.
func (qs *quotas) join(l *link, subject string) *quota {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q := qs.bySubject[subject]
	if q == nil {
		q = &quota{
			all: qs, subject: subject,
			reads: semaphore.NewWeighted(maxReads), loads: semaphore.NewWeighted(maxLoads), waitingReads: semaphore.NewWeighted(maxWaitingReads),
		}
		qs.bySubject[subject] = q
	}
	q.links = append(q.links, l)
	for _, old := range q.links[:max(len(q.links)-maxLinks, 0)] {
		old.end(errReplaced)
	}
	return q
}

func (q *quota) leave(l *link) {
	q.all.mu.Lock()
	defer q.all.mu.Unlock()
	q.links = slices.DeleteFunc(q.links, func(other *link) bool { return other == l })
	q.countUnsent()
	q.add(0, 0)
}

// take counts calls, or the bytes of one, unless they are too many.
func (q *quota) take(calls, bytes int) *tesselv1.Refusal {
	q.all.mu.Lock()
	defer q.all.mu.Unlock()
	switch {
	case q.calls+calls > maxHeldCalls || q.bytes+bytes > maxHeldBytes:
		return refusal.New(refusal.Overloaded, "the tractor has too many calls open")
	case q.all.bytes+bytes > q.all.room && q.bytes+bytes > smallShare:
		return refusal.New(refusal.Overloaded, "this server's tractors have too many calls open")
	}
	q.add(calls, bytes)
	return nil
}

func (q *quota) give(calls, bytes int) {
	q.all.mu.Lock()
	defer q.all.mu.Unlock()
	q.add(-calls, -bytes)
}

func (q *quota) add(calls, bytes int) {
	q.calls, q.bytes, q.all.bytes = q.calls+calls, q.bytes+bytes, q.all.bytes+bytes
	if len(q.links) == 0 && q.calls == 0 {
		delete(q.all.bySubject, q.subject)
	}
}

// tooMuchUnsent follows each frame that is sent, and is told whether that had to wait.
func (q *quota) tooMuchUnsent(waits bool) bool {
	if !waits && q.unsent.Load() == 0 {
		return false
	}
	q.all.mu.Lock()
	defer q.all.mu.Unlock()
	bytes := q.countUnsent()
	return waits && (bytes > maxUnsentBytes || bytes > smallShare && q.all.unsent > q.all.room)
}

// countUnsent adds up what waits for the tractor to read it.
func (q *quota) countUnsent() (bytes int) {
	for _, l := range q.links {
		bytes += l.wire.Unsent()
	}
	q.all.unsent += bytes - int(q.unsent.Swap(int64(bytes)))
	return bytes
}

// awaitTurn returns when a query may run. Call done once its answer is sent.
func (q *quota) awaitTurn(ctx context.Context, query *pb.Query) (done func(), _ error) {
	turns := q.reads
	switch {
	case query.GetLoad() != nil || query.GetBase() != nil || query.GetJournal().GetFromSnapshot():
		turns = q.loads
	case query.GetWaitMs() > 0:
		turns = q.waitingReads
	}
	if turns.Acquire(ctx, 1) != nil {
		return nil, refusal.New(refusal.Overloaded, "the tractor has too many reads under way")
	}
	return func() { turns.Release(1) }, nil
}
