// Package lane makes request ids that are cheap to remember. A lane is a random
// name that carries one request at a time under a rising sequence, so a shard
// keeps one record for each lane and not one for each request.
package lane

import (
	"slices"
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// ID is one request's place in a lane, or else an id from a block, which has no sequence.
type ID struct {
	Name     string
	Sequence uint64
	group    uint8
	// shelf is the index of its era in its pool.
	shelf   uint16
	inBlock bool
}

// groups is a multiple of the usual counts of shards, so that a group lies within one.
const groups = 96

// Pool holds the free lanes. Its zero value is ready, and safe for concurrent use.
//
// A lane serves one range of subjects for life. Otherwise each shard would come to
// keep a record for every lane, and would look for each on disk when it first came.
type Pool struct {
	mu sync.Mutex
	// shelves has one for each era in use, which is seldom more than two.
	shelves []*shelf
}

type shelf struct {
	era  uint64
	free [groups][]ID
	// blocks has one for each group whose last answer was provisional.
	blocks [groups]*block
}

// TakeIn returns an id for a request to a subject, whose site's era is as for NewNameIn.
// It is the next of the lane that was freed last, so that few lanes are in use.
func (p *Pool) TakeIn(era uint64, to subject.Hash) ID {
	group := uint8(to.Shard(groups))
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.shelves, func(s *shelf) bool { return s.era == era })
	if i < 0 {
		i, p.shelves = len(p.shelves), append(p.shelves, &shelf{era: era})
	}
	free := p.shelves[i].free[group]
	if b := p.shelves[i].blocks[group]; b != nil {
		return ID{b.next(era), 0, group, uint16(i), true}
	} else if len(free) == 0 {
		return ID{NewNameIn(era), 1, group, uint16(i), false}
	}
	id := free[len(free)-1]
	p.shelves[i].free[group] = free[:len(free)-1]
	id.Sequence++
	return id
}

// Finish takes the last answer to the request that had id, and reports whether its caller has no more need of the id.
// Unless the answer is Final the lane is retired, so that the id can still be looked up or retried.
func (p *Pool) Finish(id ID, last *tesselv1.Receipt) (freed bool) {
	provisional := last.GetProvisionalRun() != 0
	if freed = Final(last) && !superseded(last); !freed && (!provisional || id.inBlock) {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch s := p.shelves[id.shelf]; {
	case provisional && s.blocks[id.group] == nil:
		s.blocks[id.group] = new(block)
	case provisional:
	case !id.inBlock:
		s.free[id.group] = append(s.free[id.group], id)
	case last.Position != 0: // A refusal that is not recorded says nothing of the link.
		s.blocks[id.group] = nil
	}
	return freed
}

// Final reports whether a receipt leaves its caller no reason to send the request again, or to look it up.
func Final(receipt *tesselv1.Receipt) bool {
	if receipt.GetStatus() == tesselv1.Status_REFUSED {
		return !receipt.Refusal.Retryable() && receipt.ProvisionalRun == 0
	}
	unsettled := func(s *tesselv1.Settlement) bool { return !s.State.Settled() }
	return receipt.GetStatus() == tesselv1.Status_SAVED && !slices.ContainsFunc(receipt.Settlements, unsettled)
}

// Stamp returns a copy of a receipt that names the request's id, for a caller who did not choose it.
func Stamp(receipt *tesselv1.Receipt, name string, sequence uint64) *tesselv1.Receipt {
	receipt = receipt.CloneVT()
	receipt.RequestId, receipt.Sequence = name, sequence
	return receipt
}
