package client

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// write sends whatever has gathered since it last sent. So batching adds no wait.
func (c *Client) write(l *link, stream tesselv1.Subjects_SendStreamClient) {
	var w batcher
	for {
		select {
		case <-l.ready:
		case <-l.ctx.Done():
			return
		}
		c.nextBatch(l, &w)
		// If sending fails, the reader learns why.
		if len(w.taken) > 0 && stream.SendMsg(w.sorted()) != nil {
			return
		}
		w.reset()
	}
}

// batcher is the room in which a link's writer builds each batch.
type batcher struct {
	taken []apiwire.OutgoingRequest
	// keys has the high bits of each one's subject's hash, and its place in taken.
	keys  []uint64
	batch apiwire.OutgoingBatch
}

// placeMask needs BatchItems to be a power of two.
const placeMask = apiwire.BatchItems - 1

func (w *batcher) add(k *call) {
	w.keys = append(w.keys, uint64(k.to.hash)&^placeMask|uint64(len(w.taken)))
	first := k.retryDate()
	w.taken = append(w.taken, apiwire.OutgoingRequest{
		Tag: k.tag, Body: k.body, RequestID: k.lane.Name, Sequence: k.lane.Sequence, Retry: k.attempts > 1 && (k.named || k.mayHaveRun), AwaitSettlementMs: k.awaitMs,
		FirstSentUnixMs: first.unixMS, DatedByClient: first.byClient,
	})
}

// sorted puts the requests for one shard, and for one subject, together. A server is then quicker.
func (w *batcher) sorted() *apiwire.OutgoingBatch {
	slices.Sort(w.keys)
	for _, key := range w.keys {
		w.batch.Requests = append(w.batch.Requests, w.taken[key&placeMask])
	}
	return &w.batch
}

func (w *batcher) reset() {
	clear(w.taken)
	clear(w.batch.Requests)
	w.taken, w.keys, w.batch.Requests = w.taken[:0], w.keys[:0], w.batch.Requests[:0]
}

func (c *Client) nextBatch(l *link, w *batcher) {
	c.mu.Lock()
	defer c.unlock()
	now := time.Now()
	if c.notePause(now); l.unproven() || l.lost || l.full() {
		return
	}
	c.takeQueued(l, w, now)
	w.batch.HeardMs = l.uptimeMS
	if l.queue.Len() > 0 {
		l.ready.Ring()
	}
}

// takeQueued takes a batch of calls that still have time, first those whose subjects have found room again.
func (c *Client) takeQueued(l *link, w *batcher, now time.Time) {
	size, batchBytes := 0, l.outflow.batchBytes()
	fits := func() bool { return len(w.taken) < apiwire.BatchItems && size < batchBytes && !l.full() }
	take := func(k *call) {
		c.followEra(k, l, now)
		k.awaitMs = k.awaitLeftMs(now)
		if !k.named && k.lane.Name == "" {
			k.lane = c.lanes.TakeIn(k.era, k.to.hash)
		}
		k.attempts++
		l.windows.count(k, l.sent.Len())
		k.tag, k.sentAt, k.waitsFrom = l.sent.Add(k), c.ticks, c.ticks
		l.lastTag = k.tag
		w.add(k)
		size += len(k.body)
	}
	for to, surplus := range l.windows.surplus {
		for surplus.Len() > 0 && l.windows.hasRoom(to) && fits() {
			if k := c.nextInTime(l, surplus, now); k.queuedOn(l) {
				take(k)
			}
		}
		if surplus.Len() == 0 {
			l.windows.endSurplus(to)
		} else if l.windows.hasRoom(to) {
			l.ready.Ring()
		}
	}
	for most := min(l.queue.Len(), apiwire.BatchItems); most > 0 && fits(); most-- {
		prefetch.Ahead(l.queue.Items(), 1)
		if k := c.nextInTime(l, &l.queue, now); k.queuedOn(l) && !l.windows.setAside(k) {
			take(k)
		}
	}
	l.outflow.sent(l.lastTag, size, c.ticks)
}

// nextInTime takes the oldest call off a queue, which may have left the link. If the oldest is short of time
// so is the next, so it takes the newest instead, and leaves the rest to their reviews.
func (c *Client) nextInTime(l *link, queue *fifo.Queue[*call], now time.Time) *call {
	if oldest := queue.First(); !oldest.queuedOn(l) || c.hasTime(oldest, now) && !c.outwaited(oldest, now) {
		return queue.Pop()
	}
	k := queue.PopNewest()
	if k.queuedOn(l) && !c.hasTime(k, now) {
		c.giveUp(k)
	}
	return k
}

func (c *Client) hasTime(k *call, now time.Time) bool {
	return k.deadline.Sub(now) > k.link.timeNeeded(c.ticks-k.queuedAt)
}

// outwaited reports whether a call has spent half of its time waiting for an overloaded server. If all were sent
// at the last moment, any delay would waste the server's work, and none would have time for its settlements.
func (c *Client) outwaited(k *call, now time.Time) bool {
	queued := time.Duration(c.ticks-k.queuedAt-1) * tick
	return k.link.sendLimit != 0 && queued > 0 && queued > cmp.Or(k.awaitUntil, k.deadline).Sub(now)
}

func (c *Client) receive(l *link, batch *tesselv1.ReceiptBatch) error {
	if len(batch.Receipts) != len(batch.Tags) || slices.ContainsFunc(batch.Receipts, malformed) {
		return errors.New("the server sent a malformed batch of receipts")
	}
	c.mu.Lock()
	defer c.unlock()
	if batch.UptimeMs != 0 {
		c.notePause(time.Now())
		l.uptimeMS, l.awaiting = max(l.uptimeMS, batch.UptimeMs), int(batch.Awaiting)
		if l.unproven() && l.uptimeMS >= l.owes.uptimeMS {
			l.prove()
		}
	}
	if l.full() {
		l.ready.Ring()
	}
	l.sendLimit = batch.SendLimit
	l.outflow.links = len(c.servers)
	l.outflow.arrived(batch.Arrived, c.ticks)
	if batch.Routes != nil {
		l.version = batch.Version
		if err := c.takeRoutes(l, batch.Routes); err != nil {
			return err
		}
	}
	c.ended = slices.Grow(c.ended, len(batch.Tags))
	for i, tag := range batch.Tags {
		l.prefetchAnswered(batch.Tags[i:])
		l.newestAnswered, l.answeredAt = max(l.newestAnswered, tag), c.ticks
		if k := l.sent.Find(tag); k != nil {
			l.answerTicks = c.ticks - k.sentAt
			c.answered(k, batch.Receipts[i])
		} else if k := l.withdrawn[tag]; k != nil {
			delete(l.withdrawn, tag)
			l.answerTicks = c.ticks - k.sentAt
			c.answeredLate(k, l.server, batch.Receipts[i])
		}
	}
	return nil
}

// prefetchAnswered fetches the calls that the next receipts are for, and then their callbacks.
func (l *link) prefetchAnswered(tags []uint64) {
	const spacing = 4
	for depth := range 2 {
		if place := (2 - depth) * spacing; place < len(tags) {
			l.sent.Find(tags[place]).Prefetch(depth)
		}
	}
}

func malformed(receipt *tesselv1.Receipt) bool {
	failed := receipt.Status == tesselv1.Status_REFUSED || receipt.Status == tesselv1.Status_UNKNOWN
	return receipt.Status == tesselv1.Status_STATUS_UNSPECIFIED || failed != (receipt.Refusal != nil)
}

// timeNeeded is the least time that a call must have left to be worth sending. Behind a backlog, calls
// that are answered too late would otherwise take all of a server's time. Without one, any time will do.
func (l *link) timeNeeded(queuedTicks int) time.Duration {
	return time.Duration(min(l.answerTicks*5/4, 4*max(queuedTicks-1, 0))) * tick
}
