package diskhealth

import "sync"

// Allowance is what a full disk may still spend on catching up: half its reserve. Writes are charged as they are
// taken on, since a measurement shows them too late. The zero Allowance is spent, and it is safe for concurrent use.
type Allowance struct {
	mu sync.Mutex
	// measured is how far the free room was above half the reserve.
	left, measured int64
}

// Spend charges bytes that are about to be written.
func (a *Allowance) Spend(bytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.left -= bytes
}

// Spent reports whether nothing is left.
func (a *Allowance) Spent() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.left <= 0
}

// measure takes the room above half the reserve. Once the disk is full, only room that is freed adds to what is left.
func (a *Allowance) measure(room int64, wasFull bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if wasFull {
		a.left = min(a.left+max(room-a.measured, 0), room)
	} else {
		a.left = room
	}
	a.measured = room
}
