package segment

import (
	"slices"
	"sort"

	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	// fanOut is how many segments one index covers.
	fanOut = 8
	// mostIndexBytes bounds the indexes that are merged into one. Larger ones stay as they are.
	mostIndexBytes = 32 << 20
)

// List is a shard's segments at one moment. Those of each level cover its entries from the first on, without a gap.
type List struct {
	all []Info
	// levels has the places in all of each level's segments.
	levels [][]int32
	floor  uint64
}

// With returns the list with one more, which follows the last of its level. Only the newest list may be extended.
func (l List) With(next Info) List {
	levels := slices.Clone(l.levels)
	for len(levels) <= int(next.Level) {
		levels = append(levels, nil)
	}
	levels[next.Level] = append(levels[next.Level], int32(len(l.all)))
	return List{append(l.all, next), levels, l.floor}
}

// All lists the segments in the order of the log. The caller must not change it.
func (l List) All() []Info { return slices.Clip(l.all) }

// Through is the number of the last entry that a level covers. For level 0 that is the last that is sealed.
func (l List) Through(level uint32) uint64 {
	if int(level) >= len(l.levels) || len(l.levels[level]) == 0 {
		return 0
	}
	return l.all[l.levels[level][len(l.levels[level])-1]].Through
}

// After lists up to limit segments of a level, from the one that has the entry after a number.
func (l List) After(level uint32, number uint64, limit int) (found []Info) {
	if int(level) >= len(l.levels) {
		return nil
	}
	places := l.levels[level]
	places = places[sort.Search(len(places), func(i int) bool { return l.all[places[i]].Through > number }):]
	for _, place := range places[:min(limit, len(places))] {
		found = append(found, l.all[place])
	}
	return found
}

// Has reports whether a segment is on the list.
func (l List) Has(segment Info) bool {
	return slices.Contains(l.After(segment.Level, segment.After, 1), segment)
}

// Below lists the segments that an index covers.
func (l List) Below(index Info) []Info {
	return slices.DeleteFunc(l.After(index.Level-1, index.After, fanOut), func(i Info) bool { return i.Through > index.Through })
}

// entryLevels is at least how many levels the entries and their indexes have.
func (l List) entryLevels() uint32 { return min(uint32(len(l.levels)), shard.KeysLevel-1) }

// roots lists the segments that no index covers, the oldest first.
func (l List) roots() (roots []Info) {
	for level := l.entryLevels(); level > 0; level-- {
		roots = append(roots, l.After(level-1, l.Through(level), len(l.all))...)
	}
	return roots
}

// Unindexed lists the segments that are due for an index, if any are.
func (l List) Unindexed() []Info {
	for level := range l.entryLevels() {
		due, size := l.After(level, l.Through(level+1), fanOut), int64(0)
		if len(due) < fanOut {
			continue
		}
		fit := slices.IndexFunc(due, func(i Info) bool {
			size += i.Bytes
			return level > 0 && size > mostIndexBytes
		})
		if fit < 0 {
			return due
		}
		if fit > 1 {
			return due[:fit]
		}
	}
	return nil
}
