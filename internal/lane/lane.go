// Package lane makes request ids that are cheap to remember. A lane is a random
// name that carries one request at a time under a rising sequence, so a shard
// keeps one record for each lane and not one for each request.
package lane

import (
	"crypto/rand"
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// ID is one request's place in a lane. Its sequence is never 0.
type ID struct {
	Name     string
	Sequence uint64
}

// Pool holds the free lanes. Its zero value is ready, and safe for concurrent use.
type Pool struct {
	mu   sync.Mutex
	free []ID
}

// NewName returns 100 random bits as text.
func NewName() string { return rand.Text()[:20] }

// Take returns the next id of the lane that was freed last, so that few lanes are in use.
func (p *Pool) Take() ID {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.free) == 0 {
		return ID{NewName(), 1}
	}
	id := p.free[len(p.free)-1]
	p.free = p.free[:len(p.free)-1]
	id.Sequence++
	return id
}

// Finish takes the last answer to the request that had id, and reports whether
// it freed the lane. Unless the answer is definite and final the lane is
// retired instead, so that the id can still be looked up or retried.
func (p *Pool) Finish(id ID, last *tesselv1.Receipt) (freed bool) {
	refused := last.GetStatus() == tesselv1.Status_REFUSED && !last.Refusal.Retryable()
	if !refused && last.GetStatus() != tesselv1.Status_SAVED {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free = append(p.free, id)
	return true
}

// Stamp returns a copy of a receipt that names the request's id, for a caller who did not choose it.
func Stamp(receipt *tesselv1.Receipt, name string, sequence uint64) *tesselv1.Receipt {
	receipt = receipt.CloneVT()
	receipt.RequestId, receipt.Sequence = name, sequence
	return receipt
}
