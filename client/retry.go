package client

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	firstBackOff = 5 * time.Millisecond
	// longBackOff is where back-off stops growing, unless the refusal asks for more.
	longBackOff = 200 * time.Millisecond
	// answerRoom is the time that a retry needs for its answer. One that the deadline cuts off
	// leaves the caller with unknown, where it would have known that the request never ran.
	answerRoom = 10 * time.Millisecond
)

// worthRetrying leaves out offline, which may last for hours: the caller should choose whether to queue.
func worthRetrying(refused *tesselv1.Refusal) bool {
	return refused.Retryable() && refused.Code != string(refusal.Offline)
}

// blamesServer reports whether another server might do better.
func blamesServer(refused *tesselv1.Refusal) bool {
	return refused.Code == string(refusal.Unknown) || refused.Code == string(refusal.Unavailable)
}

// backOff starts short, whatever the refusal says, since most end with a failover. Only overload is taken at its word.
func backOff(attempts int, refused *tesselv1.Refusal) time.Duration {
	span := syncx.Backoff{First: firstBackOff, Last: max(longBackOff, refused.RetryAfter())}.After(attempts)
	if refused.Code == string(refusal.Overloaded) {
		return refused.RetryAfter() + jitter(span)
	}
	return jitter(span)
}

func jitter(span time.Duration) time.Duration { return span/2 + rand.N(span/2) }

// lastStart is when it becomes too late for an attempt. refused says that there were earlier ones, and that none can have run.
func lastStart(deadline time.Time, refused bool) time.Time {
	if refused {
		return deadline.Add(-answerRoom)
	}
	return deadline
}

func (c *Client) retryLater(k *call, pause time.Duration) {
	at := time.Now().Add(pause)
	if at.After(k.deadline) {
		at = k.deadline
	}
	if len(c.retries) == 0 || at.Before(c.retries[0].at) {
		c.rescheduled.Ring()
	}
	heap.Push(&c.retries, retry{k, at})
}

// retryDue starts a bounded share of the retries that are due, and sets next for the first of the rest.
func (c *Client) retryDue(now time.Time, next *time.Timer) {
	for started := 0; len(c.retries) > 0; started++ {
		if left := c.retries[0].at.Sub(now); left > 0 || started == perHold {
			next.Reset(left)
			return
		}
		c.resume(heap.Pop(&c.retries).(retry).call, now)
	}
}

// resume dispatches a call that has waited, if it still has time.
func (c *Client) resume(k *call, now time.Time) {
	c.reviews++
	if now.Before(lastStart(k.deadline, k.attempts > 0 && !k.mayHaveRun)) {
		c.dispatch(k)
	} else {
		c.giveUp(k)
	}
}

type retry struct {
	call *call
	at   time.Time
}

// retryQueue is a heap with the earliest retry first.
type retryQueue []retry

func (q retryQueue) Len() int           { return len(q) }
func (q retryQueue) Less(i, j int) bool { return q[i].at.Before(q[j].at) }
func (q retryQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *retryQueue) Push(r any)        { *q = append(*q, r.(retry)) }

func (q *retryQueue) Pop() any {
	last := len(*q) - 1
	r := (*q)[last]
	(*q)[last], *q = retry{}, (*q)[:last]
	return r
}
