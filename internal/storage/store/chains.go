package store

import (
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Broken gives entries that reads have found not to follow their chains, to one receiver. It drops those that would wait.
func (s *Shard) Broken() <-chan *pb.Stretch { return s.broken }

func (s *Shard) suspect(at *shard.BrokenChainError) {
	select {
	case s.broken <- &pb.Stretch{Subject: strings.Clone(at.Subject), After: at.Position - 1, Through: at.Position}:
	default:
	}
}

// fedSlots is about how many subjects can take turns in a server's feeds before each entry costs a lookup. They take 8 MiB.
const fedSlots = 1 << 18

// fedHashes has the hashes of entries that feeds have passed. A slot needs no key, since no entry follows another's hash.
type fedHashes struct {
	mu    sync.Mutex
	slots []chain.Hash
}

// pass keeps an entry's hash, and returns what may be the one before it.
func (f *fedHashes) pass(subject []byte, link shard.Link) chain.Hash {
	at := xxhash.Sum64(subject) + link.Position
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.slots == nil {
		f.slots = make([]chain.Hash, fedSlots)
	}
	f.slots[at%fedSlots] = link.Hash
	return f.slots[(at-1)%fedSlots]
}

func (f *fedHashes) check(tables shard.Reader, subject []byte, link shard.Link) error {
	if previous := f.pass(subject, link); link.Follows(&previous) {
		return nil
	}
	return shard.CheckLink(tables, string(subject), link)
}
