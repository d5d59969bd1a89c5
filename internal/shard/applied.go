package shard

import (
	"slices"
	"sync"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// Applied is what some batches did.
type Applied struct {
	// Results is indexed by batch and command. None is nil.
	Results [][]*pb.Result
	// Hashes is indexed alike. It has the hash of each step that was accepted.
	Hashes [][]chain.Hash
	// Appended lists the subjects whose journals grew, perhaps with repeats.
	Appended []string
	// Settled has the hashes of the ids of the commitments that were settled, perhaps with repeats.
	Settled []subject.Hash
	// Handled counts the new entries that handle a request, a message or a timer.
	Handled uint64
	// Stirred lists the subjects whose inboxes grew, or that were handed or taken
	// over with work pending, perhaps with repeats.
	Stirred []string
	// Dismissed lists the subjects that operators retired while they had holders.
	Dismissed []Dismissal
	// RunEnded says that a run ended. Sweep finds the subjects that it left with work pending.
	RunEnded bool
	// Claims lists the new claims that found their queues empty.
	Claims []LoneClaim
	// Outgoing lists the other outgoing queues that were empty and no longer are, and those for keys that grew.
	Outgoing []Queue
	// Sealed lists the new segments.
	Sealed []*pb.Segment
	// Lacking says that some result lists what its command lacks.
	Lacking bool
	// Restoring says that a restore is not done. Its batch must be applied again, before any other.
	Restoring bool

	// hashes is the memory of Hashes.
	hashes []chain.Hash
}

// recycled has values whose lists are empty, but keep their memory.
var recycled = sync.Pool{New: func() any { return new(Applied) }}

// Recycle lets a later call use the memory of its lists. Only Results, and copies of the lists' items, may be used afterwards.
func (a *Applied) Recycle() {
	clear(a.Appended)
	clear(a.Claims)
	recycled.Put(&Applied{hashes: a.hashes[:0], Appended: a.Appended[:0], Settled: a.Settled[:0], Claims: a.Claims[:0]})
	*a = Applied{Results: a.Results}
}

// roomFor returns an Applied that has a place for each command of some batches.
func roomFor(batches []*pb.Batch) Applied {
	commands := 0
	for _, batch := range batches {
		commands += len(batch.GetCommands())
	}
	a := *recycled.Get().(*Applied)
	a.Results, a.Hashes = make([][]*pb.Result, len(batches)), make([][]chain.Hash, len(batches))
	a.Appended, a.hashes = slices.Grow(a.Appended, commands), append(a.hashes, make([]chain.Hash, commands)...)
	results, hashes := make([]*pb.Result, commands), a.hashes
	for i, batch := range batches {
		n := len(batch.GetCommands())
		a.Results[i], results = results[:n:n], results[n:]
		a.Hashes[i], hashes = hashes[:n:n], hashes[n:]
	}
	return a
}
