package relay

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/pb"
)

const (
	// A server has between these many credits out, each good for one upload.
	minCredits   = 2
	firstCredits = 8
	maxCredits   = 128
	// tractorCredits is the most that one tractor has. The first in line get all
	// they can use, so that a few finish fast and their new steps are live again.
	tractorCredits = 4

	// A command is slow if it takes tolerance longer than the fastest lately did.
	tolerance = 8 * time.Millisecond
	// The budget shrinks when more than one command in slowShare is slow.
	slowShare = 20
	// floorMemory is for how long the fastest command counts.
	floorMemory = 10 * time.Second
)

// budget shares out credit for backlog. Leases and live steps need none, and
// how long they and the uploads take decides how much there is.
type budget struct {
	// These are updated for every command.
	commands, slow     atomic.Int64
	slowAfter, fastest atomic.Int64

	mu         sync.Mutex
	limit, out int
	line       []*link
	// earlierFastest is that of the period before the one that began at periodFrom.
	earlierFastest int64
	periodFrom     time.Duration
}

// account is a link's share of the budget.
type account struct {
	inLine, left bool
	// granted is credit that the tractor has, and spent is credit whose upload is under way.
	granted, spent int
}

func newBudget() *budget {
	b := &budget{limit: firstCredits, earlierFastest: math.MaxInt64}
	b.fastest.Store(math.MaxInt64)
	b.slowAfter.Store(math.MaxInt64)
	return b
}

func (b *budget) measure(took time.Duration) {
	b.commands.Add(1)
	if int64(took) > b.slowAfter.Load() {
		b.slow.Add(1)
	}
	if int64(took) < b.fastest.Load() {
		b.fastest.Store(int64(took))
	}
}

// review raises the limit by a step while commands are quick, and cuts it by a share when not.
func (b *budget) review(now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if floor := min(b.earlierFastest, b.fastest.Load()); floor != math.MaxInt64 {
		b.slowAfter.Store(floor + int64(tolerance))
	}
	if now-b.periodFrom >= floorMemory {
		b.earlierFastest, b.periodFrom = b.fastest.Swap(math.MaxInt64), now
	}
	switch commands, slow := b.commands.Swap(0), b.slow.Swap(0); {
	case len(b.line) == 0:
		b.limit = firstCredits
	case slow*slowShare > commands:
		b.limit = max(minCredits, b.limit*3/4)
	case commands > 0 && b.out >= b.limit:
		b.limit = min(maxCredits, b.limit+max(1, b.limit/8))
	}
	b.grant()
}

// want puts a link in line, or takes it out and takes back what it has not spent.
func (b *budget) want(l *link, wanted bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case wanted == l.inLine, wanted && l.left:
		return
	case wanted:
		b.line = append(b.line, l)
	default:
		b.line = slices.DeleteFunc(b.line, func(other *link) bool { return other == l })
		b.out, l.granted = b.out-l.granted, 0
	}
	l.inLine = wanted
	b.grant()
}

func (b *budget) leave(l *link) {
	b.mu.Lock()
	l.left = true
	b.mu.Unlock()
	b.want(l, false)
}

// spend reports false if the credit was taken back while it was on its way.
func (b *budget) spend(l *link) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if l.granted == 0 {
		return false
	}
	l.granted, l.spent = l.granted-1, l.spent+1
	return true
}

func (b *budget) repay(l *link) {
	b.mu.Lock()
	defer b.mu.Unlock()
	l.spent, b.out = l.spent-1, b.out-1
	b.grant()
}

func (b *budget) grant() {
	for _, l := range b.line {
		if b.out >= b.limit {
			return
		}
		if more := min(tractorCredits-l.granted-l.spent, b.limit-b.out); more > 0 {
			l.granted, b.out = l.granted+more, b.out+more
			l.send(&pb.Down{Credit: uint32(more)})
		}
	}
}
