package executor

import (
	"iter"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

// The commitments that name no destination may be for many cranes, of which some are down. Only a subject or a payload can say which.
// So a probe that goes out of turn seeks the one that has least in common with the calls that failed. See journal/unlike-probes.md.
const (
	// comparedBytes is how much of a payload counts.
	comparedBytes = 4 << 10
	// searchedBytes bounds one search, for which each commitment counts as at least leastBytes.
	searchedBytes, leastBytes = 1 << 20, 64
	// halfLife is after how many failures the earlier ones count half.
	halfLife = 32
)

// traits gives a hash of the whole, and of each two words in a row, such as a field's name and its value.
func traits(payload []byte) iter.Seq[uint64] {
	payload = payload[:min(len(payload), comparedBytes)]
	inWord := func(b byte) bool { return b >= 0x80 || '0' <= b && b <= '9' || 'a' <= b|0x20 && b|0x20 <= 'z' }
	return func(yield func(uint64) bool) {
		if !yield(^xxhash.Sum64(payload)) {
			return
		}
		for last, word, i := 0, 0, 0; i < len(payload); i++ {
			if ends := i+1 == len(payload) || inWord(payload[i]) && !inWord(payload[i+1]); ends {
				if !yield(xxhash.Sum64(payload[last : i+1])) {
					return
				}
				last, word = word, i+1
			}
		}
	}
}

// suspects counts the failed calls that had each trait.
type suspects struct {
	counts   map[uint64]int
	failures int
}

func (s *suspects) add(c *tesselv1.Commitment) {
	if s.counts == nil {
		s.counts = map[uint64]int{}
	}
	if s.failures == 2*halfLife {
		s.failures /= 2
		for trait, count := range s.counts {
			if s.counts[trait] = count / 2; count < 2 {
				delete(s.counts, trait)
			}
		}
	}
	s.failures++
	s.counts[xxhash.Sum64String(c.Subject)]++
	for _, trait := range slices.Compact(slices.Sorted(traits(c.Promise.Data))) {
		s.counts[trait]++
	}
}

// weigh squares the counts, so that one trait which many failures share outweighs many that few do.
func (s *suspects) weigh(subject string, payload []byte) int {
	square := func(trait uint64) int { count := s.counts[trait]; return count * count }
	sum := square(xxhash.Sum64String(subject))
	for trait := range traits(payload) {
		sum += square(trait)
	}
	return sum
}

// wares has the payloads that a permit's subject waits to send. Its subject's turn writes them, and a search reads them.
type wares struct {
	mu      sync.Mutex
	subject string
	// pass is as in Permits.
	pass     uint
	payloads [][]byte
}

func (w *wares) add(c *tesselv1.Commitment, pass uint) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.pass != pass || len(w.payloads) >= limits.Unsettled {
		clear(w.payloads)
		w.pass, w.payloads = pass, w.payloads[:0]
	}
	w.subject, w.payloads = c.Subject, append(w.payloads, c.Promise.Data)
}

// candidate is a payload for a probe.
type candidate struct {
	permit  *Permit
	payload []byte
	weight  int
}

// search looks for the least suspect payload, and notes the weight of the most.
type search struct {
	*suspects
	best            candidate
	heaviest, bytes int
}

func (s *search) look(permit *Permit) {
	w := &permit.wares
	w.mu.Lock()
	defer w.mu.Unlock()
	for payload := range fromAnywhere(w.payloads) {
		weight := s.weigh(w.subject, payload)
		if s.heaviest = max(s.heaviest, weight); s.best.permit == nil || weight < s.best.weight {
			s.best = candidate{permit, payload, weight}
		}
		if s.bytes += max(min(len(payload), comparedBytes), leastBytes); s.bytes >= searchedBytes {
			return
		}
	}
}

// findUnlike finds nothing unless some payload is clearly less suspect than another.
func (s *suspects) findUnlike(queue []*Permit) (_ candidate, found bool) {
	if s.failures == 0 {
		return candidate{}, false
	}
	search := search{suspects: s}
	for permit := range fromAnywhere(queue) {
		if search.look(permit); search.bytes >= searchedBytes {
			break
		}
	}
	return search.best, search.heaviest-search.best.weight > max(s.failures*s.failures/16, 1)
}

// fromAnywhere goes round a list, so that searches which end early do not all see the same part.
func fromAnywhere[T any](list []T) iter.Seq[T] {
	return func(yield func(T) bool) {
		first := rand.IntN(len(list) + 1)
		for i := range list {
			if !yield(list[(first+i)%len(list)]) {
				return
			}
		}
	}
}
