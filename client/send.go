package client

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/api/settle"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/trace"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// maxRequestBytes leaves room for names. It keeps one request from breaking the stream that others share.
const maxRequestBytes = limits.RequestBytes + 4<<10

// call is one request, through all of its attempts.
type call struct {
	original *tesselv1.SendRequest
	// body is the request, encoded, without what an attempt adds. A link's writer reads it without the lock.
	body []byte
	// named says that the caller gave it an id. Otherwise it gets a lane when it is first sent.
	named    bool
	to       destination
	lane     lane.ID
	deadline time.Time
	done     func(*tesselv1.Receipt)
	// awaitUntil ends the wait for settlements, whichever attempt is under way.
	awaitUntil time.Time
	// awaitMs is how long the attempt under way asks to wait for them.
	awaitMs uint32

	// next is the neighbour among the arrivals.
	next *call

	// held counts the attempts that it did not make, since their servers had no map.
	attempts, held int
	// era is the site's, or 0 if that was not known, at the first attempt that may have run. firstSent dates that attempt.
	era       uint64
	firstSent int64
	// mayHaveRun is set for good by an attempt that did not end with a definite answer.
	mayHaveRun bool
	// last is the latest answer, and in the end the caller's.
	last *tesselv1.Receipt
	over bool
	// parked says that it waits for any link.
	parked bool
	booked booking
	// avoid is a server that the next attempt should not use if there is another.
	avoid *server

	// The attempt under way. tag is 0 until the link's writer takes it.
	link *link
	tag  uint64
	// counted says that it takes room in its subject's window.
	counted bool
	// In ticks: when it came to its link, when it was sent, and from when the server may have been at work on it.
	queuedAt, sentAt, waitsFrom int
	leader                      *link
}

// Prefetch implements prefetch.Chain, for a call that is about to be sent or answered.
func (k *call) Prefetch(depth int) {
	if depth == 0 {
		prefetch.Value(k)
	} else if k != nil {
		prefetch.Captured(k.done)
	}
}

// Send runs one request, and retries it until ctx ends, or for 30 s if ctx has no
// deadline, and 2 s more for each 50 KB of data. If the status is not SAVED, QUEUED or PROVISIONAL,
// the receipt comes with its *tesselv1.Refusal as the error. After UNKNOWN, Again makes a safe retry.
func (c *Client) Send(ctx context.Context, req *tesselv1.SendRequest) (*tesselv1.Receipt, error) {
	answer := make(chan *tesselv1.Receipt, 1)
	deadline, _ := ctx.Deadline()
	k := c.start(req, c.traceOf(ctx, req), deadline, ctx.Err(), func(receipt *tesselv1.Receipt) { answer <- receipt })
	var receipt *tesselv1.Receipt
	select {
	case receipt = <-answer:
	case <-ctx.Done():
		c.mu.Lock()
		c.giveUp(k)
		c.unlock()
		receipt = <-answer
	}
	if receipt.Refusal != nil {
		return receipt, receipt.Refusal
	}
	return receipt, nil
}

// SendAsync is Send without the wait. A zero deadline is as in Send.
// Requests that are in flight together may run in any order. req is copied, and may be reused at once.
//
// done is called once. It may send again, but must not block. If the client
// itself refuses the request, done is called before SendAsync returns.
func (c *Client) SendAsync(req *tesselv1.SendRequest, deadline time.Time, done func(*tesselv1.Receipt)) {
	c.start(req, trace.Clean(req.GetTrace()), deadline, nil, done)
}

// start admits and dispatches a call, unless its caller has stopped waiting already.
func (c *Client) start(req *tesselv1.SendRequest, traced *tesselv1.Trace, deadline time.Time, stopped error, done func(*tesselv1.Receipt)) *call {
	if deadline.IsZero() {
		deadline = time.Now().Add(defaultTimeout + limits.RoundTrip(len(req.GetData())) + settle.Bound(req))
	}
	k := &call{original: req, deadline: deadline, done: done, mayHaveRun: req.GetRetry()}
	k.body, k.to, k.named = encode(c.unsure.dated(req), traced), destinationOf(req.GetSubject()), req.GetRequestId() != "" || req.GetSequence() != 0
	k.beginAwaiting()
	if refused := c.admit(k, stopped); refused != nil {
		c.mu.Lock()
		c.end(k, refusal.Receipt(refused))
		c.unlock()
		return k
	}
	for k.next = c.arrivals.Load(); !c.arrivals.CompareAndSwap(k.next, k); {
		k.next = c.arrivals.Load()
	}
	if c.mu.TryLock() {
		c.unlock()
	}
	return k
}

// encode copies the fields that are the same in every attempt.
func encode(req *tesselv1.SendRequest, traced *tesselv1.Trace) []byte {
	fixed := tesselv1.SendRequest{
		Subject: req.GetSubject(), Command: req.GetCommand(), Data: req.GetData(),
		RequestId: req.GetRequestId(), Sequence: req.GetSequence(), QueueSeconds: req.GetQueueSeconds(),
		Retry:           req.GetRetry() || lane.EraOf(req.GetRequestId()) != 0, // Such a name is from an earlier receipt.
		FirstSentUnixMs: req.GetFirstSentUnixMs(), DatedByClient: req.GetDatedByClient(), Trace: traced,
	}
	body, _ := fixed.MarshalVT() // It cannot fail.
	return body
}

// admit counts a call, even one that it refuses.
func (c *Client) admit(k *call, stopped error) *tesselv1.Refusal {
	calls, size := c.inFlight.Add(1), c.bytesInFlight.Add(int64(len(k.body)))
	switch {
	case stopped != nil:
		return refusal.From(stopped)
	case k.mayHaveRun && !k.named:
		return refusal.New(refusal.Invalid, "a retry needs the id that its request was sent with, and a receipt that is final names none")
	case len(k.body) > maxRequestBytes:
		return refusal.New(refusal.TooLarge, "the request has %d bytes; the limit for its data is %d", len(k.body), limits.RequestBytes)
	case calls > int64(c.maxInFlight) || size > maxBytesInFlight:
		return refusal.New(refusal.Overloaded, "the client has too many requests in flight: the limit is %d, or %d bytes", c.maxInFlight, maxBytesInFlight)
	case c.ctx.Err() != nil:
		return closedRefusal()
	}
	return nil
}

// dispatchArrivals gives new calls their links, the oldest first.
func (c *Client) dispatchArrivals() {
	var oldest *call
	for k := c.arrivals.Swap(nil); k != nil; {
		k, oldest, k.next = k.next, k, oldest
	}
	for oldest != nil {
		k := oldest
		oldest, k.next = k.next, nil
		c.dispatch(k)
	}
}

// dispatch starts the next attempt of a call that is on no link.
func (c *Client) dispatch(k *call) {
	if k.over {
		return
	}
	if c.closed {
		c.end(k, refusal.Receipt(closedRefusal()))
		return
	}
	to := k.destination()
	if k.link = c.pick(to); k.link == nil {
		if denied := c.denial(); denied != nil {
			c.end(k, refusal.Receipt(denied))
		} else {
			k.parked = true
			c.parked.Push(k)
			c.agenda.book(k, k.deadline)
		}
		return
	}
	if k.link.lacksMapOf(to.site) {
		c.holdForEra(k)
		return
	}
	k.queuedAt, k.waitsFrom, k.leader = c.ticks, c.ticks, c.leaderOf(to)
	if k.link == k.leader {
		c.book(k, c.awakeAt, resendTicks)
	} else {
		k.link.strays = true
		c.book(k, c.awakeAt, 1) // The leader may suspect that server already.
	}
	if k.link.queue.Push(k); k.link.queue.Len() == 1 {
		k.link.ready.Ring()
	}
}

// queuedOn reports whether the call waits for a link's writer. A queue may still list one that does not.
func (k *call) queuedOn(l *link) bool { return k.link == l && k.tag == 0 }

func (k *call) destination() destination {
	to := k.to
	to.avoid, to.attempts = k.avoid, k.attempts+k.held
	return to
}

// answered acts on a server's answer to the attempt under way.
func (c *Client) answered(k *call, receipt *tesselv1.Receipt) {
	from := k.link.server
	c.endAttempt(k, receipt, true)
	refused := receipt.Refusal
	if refused == nil || receipt.Position > 0 {
		c.end(k, receipt)
		return
	}
	if !k.named && (refusal.Is(refused, refusal.NeedsDate) || receipt.AbandonedUnixMs != 0) { // Servers were abandoned while the site had this attempt.
		k.mayHaveRun = true
	}
	if c.learnEra(k, receipt) {
		k.last = refusal.Receipt(refusal.New(refusal.Unavailable, "the client has only now heard that the site was restored"))
		c.resume(k, time.Now())
		return
	}
	if refused = c.rephrase(refused, from, k.to.site); refused != receipt.Refusal {
		k.last = refusal.Receipt(refused)
	}
	if receipt.Status != tesselv1.Status_UNKNOWN && !worthRetrying(refused) {
		c.end(k, k.last)
		return
	}
	if k.avoid = nil; blamesServer(refused) {
		k.avoid = from
	}
	c.retryLater(k, backOff(k.attempts, refused))
}

// answeredLate takes the result that an earlier attempt brings. Otherwise a site whose backlog
// outlasts an attempt would spend all its time on answers that nobody takes, and never catch up.
func (c *Client) answeredLate(k *call, from *server, receipt *tesselv1.Receipt) {
	switch {
	case receipt.Refusal == nil || receipt.Position > 0:
		if !k.over {
			c.withdraw(k, "had not answered when an earlier attempt was")
			c.end(k, receipt)
		}
	case c.observe != nil && receipt.Refusal.Retryable():
		c.observe(Attempt{Request: k.original, Number: k.attempts, Server: from.address, Receipt: receipt, Answered: true, AfterEnd: k.over})
	}
}

// queuedTooLong is the answer to a call that ends behind a backlog, without having been sent.
func queuedTooLong() *tesselv1.Receipt {
	return refusal.Receipt(refusal.New(refusal.Overloaded, "the server had no room for the request in time"))
}

// withdraw takes a call off its link, without waiting for the answer.
func (c *Client) withdraw(k *call, why string) {
	if k.tag == 0 {
		if k.last == nil && k.link.usable() && (k.link.answeredAt > k.queuedAt || k.link.sendLimit != 0) {
			k.last = queuedTooLong()
		}
		if k.link != nil {
			k.link.left++
		}
		k.link = nil
		return
	}
	k.avoid = k.link.server
	// Past the deadline, only an observer has a use for the answer.
	if (c.observe != nil || time.Now().Before(k.deadline)) && len(k.link.withdrawn) < c.maxInFlight {
		k.link.withdrawn[k.tag] = k
	}
	c.endAttempt(k, refusal.Receipt(refusal.New(refusal.Unknown, "%s %s", k.avoid.address, why)), false)
}

func (c *Client) endAttempt(k *call, receipt *tesselv1.Receipt, answered bool) {
	if c.observe != nil {
		c.observe(Attempt{Request: k.original, Number: k.attempts, Server: k.link.server.address, Receipt: receipt, Answered: answered})
	}
	if k.link.windows.discount(k, c.ticks-k.sentAt) {
		k.link.ready.Ring()
	}
	k.link.sent.Remove(k.tag)
	k.link, k.tag, k.last = nil, 0, receipt
	k.mayHaveRun = k.mayHaveRun || receipt.Status == tesselv1.Status_UNKNOWN
}

// giveUp ends a call wherever it is. Queues that still list it skip it.
func (c *Client) giveUp(k *call) {
	if k.over {
		return
	}
	c.withdraw(k, "did not answer in time")
	if k.last == nil {
		k.last = refusal.Receipt(c.unreachable())
	}
	c.end(k, k.last)
}

// end settles what the caller hears.
func (c *Client) end(k *call, receipt *tesselv1.Receipt) {
	if k.mayHaveRun && speaksOnlyForAttempt(receipt) {
		receipt = refusal.Receipt(refusal.New(refusal.Unknown, "an earlier attempt may have run, and the last was refused: %v", receipt.Refusal))
	}
	if k.lane.Name != "" && !c.lanes.Finish(k.lane, receipt) {
		receipt = lane.Stamp(receipt, k.lane.Name, k.lane.Sequence)
		if receipt.Status != tesselv1.Status_REFUSED { // Again would send it with no date.
			req := k.dated(k.firstSent)
			req.RequestId, req.Sequence = k.lane.Name, k.lane.Sequence
			c.unsure.add(req)
		}
	}
	if k.named && (k.mayHaveRun || !lane.Final(receipt)) {
		// The id may be one that Again took from an earlier receipt, and must find in this one too.
		// A call that made no attempt has no date of its own, and its id is at least this old.
		req := k.dated(cmp.Or(k.firstSent, dateIn(c.eras[k.to.site], c.abandoned[k.to.site], time.Now())))
		if receipt.RequestId == "" {
			receipt = lane.Stamp(receipt, strings.Clone(req.RequestId), req.Sequence)
		}
		if receipt.Status != tesselv1.Status_REFUSED && !lane.Final(receipt) {
			c.unsure.add(req)
		}
	}
	k.last, k.over = receipt, true
	if c.agenda.cancel(k); k.parked {
		c.endedParked++
	}
	c.inFlight.Add(-1)
	c.bytesInFlight.Add(-int64(len(k.body)))
	c.ended = append(c.ended, k)
}

// speaksOnlyForAttempt reports whether a receipt is a refusal that does not rule out that another attempt ran.
func speaksOnlyForAttempt(receipt *tesselv1.Receipt) bool {
	if receipt.Status != tesselv1.Status_REFUSED || receipt.Position > 0 {
		return false
	}
	switch refusal.Code(receipt.Refusal.GetCode()) {
	case refusal.Invalid, refusal.TooLarge, refusal.IDConflict: // Every attempt meets these alike.
		return false
	case refusal.Retired: // The shard has found no record of the id, and no attempt can run now.
		return false
	}
	return true
}
