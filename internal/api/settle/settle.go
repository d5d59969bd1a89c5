// Package settle holds a receipt back until the commitments that its step opened are settled.
//
// The wait begins once the step is answered, in the process that the caller spoke to. So it
// outlasts any failover or move, and no layer below takes it for a slow request.
package settle

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// longPoll is how long a leader may hold one query.
	longPoll = time.Second
	// grace is how long past the bound a leader's last answer is waited for.
	grace = 50 * time.Millisecond
	// wayBack is the most of a call's time that is kept for its receipt.
	wayBack = 500 * time.Millisecond
	// pause follows a query that failed.
	pause = 20 * time.Millisecond
	// lastReads is how many waits that end together read again what they have read before.
	lastReads = 256
)

// Site is where settlements are read.
type Site interface {
	Query(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error)
}

// Notifier is a Site that also runs subjects, and tells of their settlements with no read.
type Notifier interface {
	// OnSettled returns false if it will not tell. Otherwise it does so once, within seconds.
	OnSettled(subject, id string, tell reply.Listener) bool
}

// Waits is one process's requests that wait for settlements.
type Waits struct {
	tasks *syncx.Group
	open  atomic.Int64
	// bytes is the size of the receipts that wait and are not small.
	bytes atomic.Int64
	// overdue counts those that began to poll with no time left.
	overdue atomic.Int64
	watches watches
}

// NewWaits returns a Waits that reads in tasks. When those stop, each wait that is reading ends.
func NewWaits(tasks *syncx.Group) *Waits {
	return &Waits{tasks: tasks, watches: watches{tasks: tasks, all: map[source]*watch{}}}
}

// Open counts the requests that it holds.
func (w *Waits) Open() int { return int(w.open.Load()) }

// Bound is how long a request asks to wait.
func Bound(req *tesselv1.SendRequest) time.Duration {
	return time.Duration(req.GetAwaitSettlementMs()) * time.Millisecond
}

// Within is the wait that a request asks for, cut to end well before its caller's deadline, which may be zero.
// A slow action then does not hide a saved step. A wait that is too long stays so, and is refused.
func Within(req *tesselv1.SendRequest, deadline time.Time) uint32 {
	asked := Bound(req)
	if deadline.IsZero() || asked == 0 || asked > limits.AwaitSettlement {
		return req.GetAwaitSettlementMs()
	}
	left := time.Until(deadline)
	return Milliseconds(max(min(asked, left-min(left/4, wayBack)), time.Millisecond))
}

// Milliseconds rounds a wait up, as a request gives it.
func Milliseconds(span time.Duration) uint32 {
	return uint32((span + time.Millisecond - 1).Milliseconds())
}

// Held is one receipt. It waits for its commitments one after another, so it has one owner at a time.
type Held struct {
	*cohort
	// place is in cohort.listening, whose lock guards it.
	place   int
	site    Site
	shards  int
	subject string
	replyTo reply.Receiver
	index   int

	receipt tesselv1.Receipt
	// first is room for the receipt's settlements.
	first [1]*tesselv1.Settlement
	// plain is its size without settlements, bytes is theirs, and charged is its share of Waits.bytes.
	plain, bytes, charged int
	// crowdedOut means that there is no room for it to wait any longer.
	crowdedOut bool
}

// left is how much longer it may wait.
func (h *Held) left() time.Duration {
	if h.crowdedOut || h.cut.Err() != nil {
		return 0
	}
	return max(time.Until(h.until), 0)
}

// alarm calls a function when a wait runs out. One that cannot be cut needs only a timer, which is cheaper.
type alarm struct {
	timer   *time.Timer
	release func() bool
}

func setAlarm(cut context.Context, left time.Duration, ring func()) alarm {
	if cut.Done() == nil {
		return alarm{timer: time.AfterFunc(left, ring)}
	}
	ctx, cancel := context.WithTimeout(cut, left)
	stop := context.AfterFunc(ctx, ring)
	return alarm{release: func() bool {
		defer cancel()
		return stop()
	}}
}

// stop reports whether it came before the ring.
func (a alarm) stop() bool {
	if a.timer != nil {
		return a.timer.Stop()
	}
	return a.release()
}

// Answered takes the request's receipt, and passes it on once the wait is over. It never blocks.
func (h *Held) Answered(r *tesselv1.Receipt, to reply.Receiver, index int) {
	h.replyTo, h.index = to, index
	if len(r.Commitments) == 0 {
		h.finish(r, nil)
		return
	}
	// Repeats of a request share its receipt.
	h.receipt = tesselv1.Receipt{
		Status: r.Status, Position: r.Position, Epoch: r.Epoch, Data: r.Data, Refusal: r.Refusal, Commitments: r.Commitments,
		RequestId: r.RequestId, Sequence: r.Sequence, ProvisionalRun: r.ProvisionalRun, Settlements: h.first[:0],
	}
	h.plain = r.SizeVT()
	h.charge()
	h.next(nil)
}

// charge counts what the receipt has grown by, and ends its wait if there is no room for that.
func (h *Held) charge() {
	size := h.plain + h.bytes
	if size <= limits.SmallReceiptBytes {
		return
	}
	if total := h.waits.bytes.Add(int64(size - h.charged)); total > limits.AwaitingBytes {
		h.crowdedOut = true
	}
	h.charged = size
}

// finish replies at once if replies is nil.
func (h *Held) finish(receipt *tesselv1.Receipt, replies *reply.Buffer) {
	if h.waits.open.Add(-1); h.charged > 0 {
		h.waits.bytes.Add(-int64(h.charged))
	}
	if replies != nil {
		replies.Add(h.replyTo, h.index, receipt)
	} else {
		reply.To(h.replyTo, h.index)(receipt)
	}
}

// next waits for the first commitment that has no settlement yet.
func (h *Held) next(replies *reply.Buffer) {
	if len(h.receipt.Settlements) == len(h.receipt.Commitments) {
		h.finish(&h.receipt, replies)
	} else if !h.listen() {
		h.read()
	}
}

func (h *Held) awaited() string { return h.receipt.Commitments[len(h.receipt.Settlements)] }

// listen reports whether this process's own host will tell, or else the alarm has taken the wait on.
func (h *Held) listen() bool {
	notifier, notifies := h.site.(Notifier)
	id := h.awaited()
	return notifies && !h.crowdedOut && h.join(h) && (notifier.OnSettled(h.subject, id, h) || !h.leave(h))
}

// Settled implements reply.Listener.
func (h *Held) Settled(s *tesselv1.Settlement, replies *reply.Buffer) {
	switch {
	case !h.leave(h):
	case s == nil:
		h.read()
	default:
		h.add(s)
		h.next(replies)
	}
}

// read asks the shard.
func (h *Held) read() {
	if !h.watch() {
		h.pollRest(nil)
	}
}

// watch reports whether the shard's watch will tell.
func (h *Held) watch() bool {
	site, watched := h.site.(Watched)
	if !watched || h.left() == 0 {
		return false
	}
	watches, one := &h.waits.watches, &waiter{ask: tesselv1.GetCommitmentRequest{Subject: h.subject, Id: h.awaited()}}
	from, giveUp := source{site, subject.Shard(h.subject, h.shards)}, func() { h.pollRest(watches.leave(one)) }
	// Whoever stops the timer goes on with the wait.
	timer := setAlarm(h.cut, h.left(), giveUp)
	one.tell = func(c *tesselv1.Commitment) {
		switch {
		case !timer.stop():
		case c == nil:
			giveUp()
		default:
			watches.leave(one)
			h.add(h.outcome(c))
			h.next(nil)
		}
	}
	return watches.join(from, one) || !timer.stop()
}

// pollRest reads all that is left. last is how the awaited commitment stood before, if it was found.
func (h *Held) pollRest(last *tesselv1.Settlement) {
	left := h.left()
	patience := left + grace
	if last != nil {
		h.noteSaved()
	}
	poll := func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		defer context.AfterFunc(h.cut, func() { time.AfterFunc(grace, cancel) })()
		for ; len(h.receipt.Settlements) < len(h.receipt.Commitments); last = nil {
			h.add(h.poll(ctx, cmp.Or(last, Standing(nil))))
		}
		if left == 0 {
			h.waits.overdue.Add(-1)
		}
		h.finish(&h.receipt, nil)
	}
	if left == 0 && h.waits.overdue.Add(1) > lastReads && last != nil {
		patience = 0
	}
	if patience == 0 || !h.waits.tasks.Go(poll) {
		poll(h.waits.tasks.Context())
	}
}

// poll returns the awaited commitment's settlement or, once the time is up, how it last stood.
func (h *Held) poll(ctx context.Context, last *tesselv1.Settlement) *tesselv1.Settlement {
	ask := &pb.Query_Commitment{Commitment: &tesselv1.GetCommitmentRequest{Subject: h.subject, Id: h.awaited()}}
	for ctx.Err() == nil {
		// A settlement is final, so a leader that has it need not ask a quorum.
		left := h.left()
		q := &pb.Query{Query: ask, Relaxed: true, Reader: true, WaitMs: Milliseconds(min(left, longPoll))}
		answer, _ := h.site.Query(ctx, subject.Shard(h.subject, h.shards), q)
		c := answer.GetCommitment()
		if c != nil {
			last = h.outcome(c)
		}
		if c.GetState().Settled() || h.left() == 0 {
			break
		}
		if c == nil {
			syncx.Sleep(ctx, pause)
		}
	}
	return last
}

// outcome is what the receipt says of a commitment that its shard has.
func (h *Held) outcome(c *tesselv1.Commitment) *tesselv1.Settlement {
	if h.receipt.Status == tesselv1.Status_PROVISIONAL && commitment.OfRejectedStep(c) {
		// Only a lookup can give the request's verdict, since it may have been saved through the site as well.
		return &tesselv1.Settlement{Reason: c.Settlement.Reason}
	}
	h.noteSaved()
	return Standing(c)
}

// noteSaved follows from finding a commitment in its shard, unless as that of a rejected step.
func (h *Held) noteSaved() {
	if h.receipt.ProvisionalRun = 0; h.receipt.Status == tesselv1.Status_PROVISIONAL {
		h.receipt.Status = tesselv1.Status_SAVED
	}
}

// Standing is what a receipt says of a commitment, which is nil if it was not read.
func Standing(c *tesselv1.Commitment) *tesselv1.Settlement {
	switch {
	case c.GetState().Settled():
		return c.Settlement
	case c == nil:
		return &tesselv1.Settlement{Reason: "it could not be read in time"}
	case c.State == tesselv1.CommitmentState_IN_DOUBT:
		return &tesselv1.Settlement{State: c.State, Reason: c.Doubt}
	case c.Acceptance != nil && c.Wait == nil:
		return &tesselv1.Settlement{State: c.State, Reason: "its work is accepted, and awaits its report"}
	case c.Wait != nil:
		return &tesselv1.Settlement{State: c.State, Reason: c.Wait.Reason}
	}
	return &tesselv1.Settlement{State: c.State, Reason: "its action is under way"}
}

// add keeps a receipt within one message.
func (h *Held) add(s *tesselv1.Settlement) {
	if size := s.SizeVT(); h.bytes+size <= limits.SettlementsBytes {
		h.bytes += size
	} else {
		s = &tesselv1.Settlement{State: s.State, Basis: s.Basis, Reason: "the rest is too long for this receipt"}
	}
	h.receipt.Settlements = append(h.receipt.Settlements, s)
	h.charge()
}
