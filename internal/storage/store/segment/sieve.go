package segment

import (
	"sync"

	"github.com/tessel-freight/tessel/internal/shard"
)

// Reading is how far a search for claims goes beyond the filters in memory.
type Reading int

const (
	// FiltersOnly reads no file, and so finds any row that a filter passes.
	FiltersOnly Reading = iota
	// ProveAbsent also reads digests, and finds any row for which it cannot.
	ProveAbsent
	// ProvePresent finds only the rows that digests name.
	ProvePresent
)

// Find is shard.Find. unread says that it lacked a filter in memory, or digests that it was to read.
func (k KeysReader) Find(command []byte, reading Reading) (except []uint32, unread bool) {
	s := spareSieves.Get().(*sieve)
	*s = sieve{KeysReader: k, reading: reading, stems: s.stems[:0]}
	except, unread = shard.Find(command, s), s.unread
	s.KeysReader = KeysReader{}
	spareSieves.Put(s)
	return except, unread
}

// sieve is a [shard.Sieve].
type sieve struct {
	KeysReader
	reading Reading
	stems   []digest
	unread  bool
}

var spareSieves = sync.Pool{New: func() any { return new(sieve) }}

func (s *sieve) Expect(key []byte) {
	stem := digestOf(shard.StemOf(key))
	s.stems = append(s.stems, stem)
	for _, run := range s.keys.runs {
		part, _ := stem.part(run[0].Level)
		if filter := run[part].filter.Load(); filter != nil {
			filter.Expect(stem.hash())
		}
	}
}

func (s *sieve) Absent(i int) bool {
	if s.reading == FiltersOnly {
		for _, run := range s.keys.runs {
			if f := s.keys.partFor(run, s.stems[i]); f != nil {
				s.unread = s.unread || f.filter.Load() == nil
				return false
			}
		}
		return true
	}
	listed := false
	err := s.eachGeneration(s.stems[i], func(Info) (bool, error) {
		listed = true
		return false, nil
	})
	s.unread = s.unread || err != nil
	return !listed && (err == nil || s.reading == ProvePresent)
}
