package client

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/apiwire"
	"github.com/tessel-freight/tessel/internal/prefetch"
	"github.com/tessel-freight/tessel/internal/subject"
	"github.com/tessel-freight/tessel/internal/wait"
)

const (
	// A link with busyLink requests unanswered leaves sendGap between batches. Its server
	// is letting work gather anyway, and each batch costs that server several wake-ups.
	busyLink = 16
	sendGap  = 150 * time.Microsecond
)

// write sends whatever has gathered since it last sent. An idle link adds no wait.
func (c *Client) write(l *link, stream tesselv1.Subjects_SendStreamClient) {
	pauser := wait.NewPauser()
	defer pauser.Close()
	for {
		select {
		case <-l.ready:
		case <-l.ctx.Done():
			return
		}
		batch, pause := c.nextBatch(l)
		// If sending fails, the reader learns why.
		if len(batch.Requests) > 0 && stream.Send(batch) != nil {
			return
		}
		if pause {
			pauser.Pause(sendGap)
		}
	}
}

func (c *Client) nextBatch(l *link) (_ *tesselv1.SendBatch, pause bool) {
	c.mu.Lock()
	defer c.unlock()
	busy, calls := l.sent.Len() >= busyLink, c.takeQueued(l)
	// A server is quicker if the requests for one shard, and for one subject, come together.
	slices.SortFunc(calls, func(a, b placed) int { return cmp.Or(cmp.Compare(a.hash, b.hash), a.place-b.place) })
	batch := &tesselv1.SendBatch{Requests: make([]*tesselv1.SendRequest, len(calls)), Tags: make([]uint64, len(calls)), HeardMs: l.uptimeMS}
	for i, k := range calls {
		prefetch.Bytes(k.req.Data)
		prefetch.Text(k.req.Subject)
		if k.req.RequestId == "" && k.req.Sequence == 0 {
			k.lane = c.lanes.TakeIn(k.era, k.hash)
			k.req.RequestId, k.req.Sequence = k.lane.Name, k.lane.Sequence
		}
		prefetch.Text(k.req.RequestId)
		k.attempts++
		k.tag, k.sentAt, k.waitsFrom = l.sent.Add(k.call), c.ticks, c.ticks
		batch.Requests[i], batch.Tags[i] = k.req, k.tag
	}
	if l.queue.Len() > 0 {
		l.ready.Ring()
	}
	return batch, busy && l.queue.Len() == 0
}

// placed is a call with what orders it in its batch.
type placed struct {
	*call
	hash  subject.Hash
	place int
}

// takeQueued takes a batch of calls that still have time, the oldest first. If the oldest has
// none the next has little, so it takes the newest instead, and leaves the rest to the sweep.
func (c *Client) takeQueued(l *link) []placed {
	most, now := min(l.queue.Len(), apiwire.BatchItems), time.Now()
	hasTime := func(k *call) bool { return k.deadline.Sub(now) > l.timeNeeded(c.ticks-k.queuedAt) }
	calls := make([]placed, 0, most)
	for size := 0; most > 0 && size < apiwire.BatchBytes; most-- {
		prefetch.Ahead(l.queue.Items(), 2)
		var k *call
		if oldest := l.queue.First(); oldest.over || hasTime(oldest) {
			k = l.queue.Pop()
		} else if k = l.queue.PopNewest(); !hasTime(k) {
			c.giveUp(k)
		}
		c.followEra(k, l)
		if !k.over {
			calls, size = append(calls, placed{k, k.to.hash, len(calls)}), size+k.size
		}
	}
	return calls
}

func (c *Client) receive(l *link, batch *tesselv1.ReceiptBatch) error {
	if len(batch.Receipts) != len(batch.Tags) || slices.ContainsFunc(batch.Receipts, malformed) {
		return errors.New("the server sent a malformed batch of receipts")
	}
	c.mu.Lock()
	defer c.unlock()
	l.uptimeMS = max(l.uptimeMS, batch.UptimeMs)
	if batch.Routes != nil {
		if err := c.takeRoutes(l, batch.Routes); err != nil {
			return err
		}
	}
	c.ended = slices.Grow(c.ended, len(batch.Tags))
	for i, tag := range batch.Tags {
		prefetch.Ahead(l.sent.From(tag), 2)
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

func malformed(receipt *tesselv1.Receipt) bool {
	failed := receipt.Status == tesselv1.Status_REFUSED || receipt.Status == tesselv1.Status_UNKNOWN
	return receipt.Status == tesselv1.Status_STATUS_UNSPECIFIED || failed != (receipt.Refusal != nil)
}

// timeNeeded is the least time that a call must have left to be worth sending. Behind a backlog, calls
// that are answered too late would otherwise take all of a server's time. Without one, any time will do.
func (l *link) timeNeeded(queuedTicks int) time.Duration {
	return time.Duration(min(l.answerTicks*5/4, 4*max(queuedTicks-1, 0))) * tick
}
