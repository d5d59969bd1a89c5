package edge

import (
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
)

// hopeTime is how long a request waits to be saved before its answer is
// "provisional". It outlasts a change of leader.
const hopeTime = 750 * time.Millisecond

// answers is the ledger's work for callers whose steps are flushed and not yet saved.
type answers struct {
	// hopeful callers have had no answer, and tracking ones a provisional one. Both are by position.
	hopeful, tracking []*caller
	hopeTimer         *time.Timer
	// spared holds the positions of failures that did not stand, for as long as a caller may have to be told.
	spared map[uint64]bool
	// onHost counts the requests that the host has not answered, and onHostBytes their data.
	onHost      int
	onHostBytes uint64
	// due holds the answers that wait for the lock to be free.
	due        []func()
	delivering bool
}

type caller struct {
	receipt *tesselv1.Receipt
	// first gets the first answer. verdict, which may be nil, gets the second if that was provisional.
	first, verdict func(*tesselv1.Receipt)
	until          time.Time
}

func saved(receipt *tesselv1.Receipt) *tesselv1.Receipt {
	if receipt.ProvisionalRun == 0 {
		return receipt
	}
	receipt = receipt.CloneVT()
	receipt.ProvisionalRun = 0
	if receipt.Status == tesselv1.Status_PROVISIONAL {
		receipt.Status = tesselv1.Status_SAVED
	}
	return receipt
}

// asSaved is the last word on a receipt whose step is saved.
func (l *ledger) asSaved(receipt *tesselv1.Receipt) *tesselv1.Receipt {
	if l.spared[receipt.Position] {
		return refusal.Receipt(errQueued(receipt.Refusal))
	}
	return saved(receipt)
}

func rejected(receipt *tesselv1.Receipt) *tesselv1.Receipt {
	return &tesselv1.Receipt{Status: tesselv1.Status_REJECTED, Position: receipt.Position, Epoch: receipt.Epoch}
}

// unlock frees the lock and gives the answers that are due, in order, one goroutine at a time.
func (l *ledger) unlock() {
	for len(l.due) > 0 && !l.delivering {
		due := l.due
		l.due, l.delivering = nil, true
		l.mu.Unlock()
		for _, answer := range due {
			answer()
		}
		l.mu.Lock()
		l.delivering = false
	}
	l.mu.Unlock()
}

func (l *ledger) give(to func(*tesselv1.Receipt), receipt *tesselv1.Receipt) {
	l.due = append(l.due, func() { to(receipt) })
}

// answer tells a caller how a receipt from the tractor's own chain stands.
func (l *ledger) answer(c *caller) {
	switch position := c.receipt.Position; {
	case position <= l.saved:
		l.give(c.first, l.asSaved(c.receipt))
	case l.mirror == nil:
		l.give(c.first, lostReceipt())
	case l.inTouch():
		c.until, l.hopeful = time.Now().Add(hopeTime), insert(l.hopeful, c)
		l.setHopeTimer()
	default:
		l.answerProvisionally(c)
	}
}

// lostReceipt answers a caller who never saw the provisional step, and so can simply try again.
func lostReceipt() *tesselv1.Receipt {
	return refusal.Receipt(refusal.New(refusal.Moving, "this tractor has lost its subject"))
}

func insert(callers []*caller, c *caller) []*caller {
	i := len(callers)
	for i > 0 && callers[i-1].receipt.Position > c.receipt.Position {
		i--
	}
	return slices.Insert(callers, i, c)
}

func (l *ledger) answerProvisionally(c *caller) {
	l.give(c.first, reply.Provisional(c.receipt, l.run))
	if c.first = nil; c.verdict != nil {
		l.tracking = insert(l.tracking, c)
	}
}

func (l *ledger) setHopeTimer() {
	if l.hopeTimer != nil || len(l.hopeful) == 0 {
		return
	}
	l.hopeTimer = time.AfterFunc(time.Until(l.hopeful[0].until), func() {
		l.mu.Lock()
		defer l.unlock()
		l.stopHoping(time.Now())
	})
}

// stopHoping answers those whose time is up by now, or everyone if now is zero.
func (l *ledger) stopHoping(now time.Time) {
	l.hopeful = slices.DeleteFunc(l.hopeful, func(c *caller) bool {
		if !now.IsZero() && c.until.After(now) {
			return false
		}
		l.answerProvisionally(c)
		return true
	})
	if l.hopeTimer != nil {
		l.hopeTimer.Stop()
		l.hopeTimer = nil
	}
	l.setHopeTimer()
}

// passVerdicts answers the callers whose steps are now saved or rejected.
func (l *ledger) passVerdicts() {
	decided := func(callers []*caller) bool {
		return len(callers) > 0 && (callers[0].receipt.Position <= l.saved || l.mirror == nil)
	}
	for ; decided(l.tracking); l.tracking = l.tracking[1:] {
		if c := l.tracking[0]; c.receipt.Position <= l.saved {
			l.give(c.verdict, l.asSaved(c.receipt))
		} else {
			l.give(c.verdict, rejected(c.receipt))
		}
		l.tracking[0] = nil
	}
	for ; decided(l.hopeful); l.hopeful = l.hopeful[1:] {
		l.answer(l.hopeful[0])
		l.hopeful[0] = nil
	}
	if l.onHost == 0 || l.mirror == nil {
		l.spared = nil
	}
}
