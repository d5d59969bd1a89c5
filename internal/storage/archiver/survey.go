package archiver

import (
	"slices"
	"sync/atomic"

	rules "github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// survey is a shard's history at one moment.
type survey struct {
	state *store.Shard
	all   []segment.Info
	// The first archived of all are in the archive. Those of each level reach up to the entry in through.
	archived int
	through  []uint64
	// share is the shard's part of the limit. The segments up to the entry in evicted do not fit in it, nor the keys up to the generation in evictedKeys.
	share                int64
	evicted, evictedKeys uint64
	// dropped is how many local copies there were when none was left to drop.
	dropped atomic.Int64
}

// prefix is a shard's first segments. Its last tells it from those of another history.
type prefix struct {
	count int
	last  segment.Info
}

// archived counts the first of a shard's segments that are known to be in the archive.
func (a *Archiver) archived(shard uint32, state *store.Shard, all []segment.Info) int {
	return max(int(min(state.Archived(), uint64(len(all)))), a.own[shard].Load().within(all))
}

// within is the prefix's length, or 0 if it is nil or of another history.
func (p *prefix) within(all []segment.Info) int {
	if p != nil && p.count <= len(all) && all[p.count-1] == p.last {
		return p.count
	}
	return 0
}

func (a *Archiver) surveyAll() {
	var replicas int64
	states := make([]*store.Shard, a.Shards)
	for shard := range states {
		if states[shard] = a.State(uint32(shard)); states[shard] != nil {
			replicas++
		}
	}
	for shard, state := range states {
		if state == nil {
			a.surveys[shard].Store(nil)
			continue
		}
		all := state.Segments()
		next := &survey{state: state, all: all, archived: a.archived(uint32(shard), state, all), share: (a.Limit + replicas - 1) / replicas}
		a.surveys[shard].Store(next.after(a.surveys[shard].Load()))
	}
}

// after completes a survey from the last, so that its cost does not grow with the history.
func (s *survey) after(last *survey) *survey {
	known := 0
	if last != nil && last.state == s.state && last.archived <= s.archived && s.extends(last) {
		if last.archived == s.archived && len(last.all) == len(s.all) && last.share == s.share {
			return last
		}
		known, s.through = last.archived, slices.Clone(last.through)
	}
	for _, info := range s.all[known:s.archived] {
		s.through = append(s.through, make([]uint64, max(int(info.Level)+1-len(s.through), 0))...)
		s.through[info.Level] = info.Through
	}
	if s.share > 0 {
		s.evicted, s.evictedKeys = s.lastEvicted(0), s.lastEvicted(rules.KeysLevel)
	}
	return s
}

// extends is false after a copy has brought another history, as it may after an abandonment.
func (s *survey) extends(last *survey) bool {
	count := len(last.all)
	return count == 0 || (&prefix{count, last.all[count-1]}).within(s.all) > 0
}

// lastEvicted returns where the newest segment of a level ends that does not fit in the share. The digests of keys stay, and do not count.
func (s *survey) lastEvicted(level uint32) uint64 {
	if s.state.History().Through(level) == 0 {
		return 0
	}
	room := s.share
	for _, info := range slices.Backward(s.all) {
		if !info.IsDigests() {
			room -= info.Bytes
		}
		if room < 0 && info.Level == level {
			return info.Through
		}
	}
	return 0
}

func (s *survey) archivedThrough(level uint32) uint64 {
	if s == nil || int(level) >= len(s.through) {
		return 0
	}
	return s.through[level]
}

// holds is false for a file that a leader made and never had sealed, which may cover the same entries as one that was.
func (s *survey) holds(info segment.Info) bool {
	return s != nil && info.Through <= s.archivedThrough(info.Level) && s.state.History().Has(info)
}

// evicts keeps each index that no other covers, since every read of old entries starts at those.
func (s *survey) evicts(info segment.Info) bool {
	if info.OfKeys() {
		return s.holds(info) && info.Through <= s.evictedKeys && !info.IsDigests()
	}
	return s.holds(info) && info.Through <= s.evicted && (info.Level == 0 || info.Through <= s.archivedThrough(info.Level+1))
}

// needless says that the archive may do without a segment, since it has expired, or larger digests have taken its place.
func (a *Archiver) needless(info segment.Info) bool {
	s := a.surveys[info.Shard].Load()
	return s != nil && s.state.History().Needless(info)
}
