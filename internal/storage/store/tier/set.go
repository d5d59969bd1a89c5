package tier

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessel-freight/tessel/internal/shard"
)

// Set is one shard's runs. It never changes, so any number may read it.
type Set struct {
	// Pebble's keys start with area for a run, and with plain for a row that is in none.
	area, plain []byte
	groups      []*Group
}

// Group has the rows for which [shard.GroupOf] gives one name.
type Group struct {
	name     string
	prefixes []string
	// runs has the oldest first.
	runs []*Run
	// Plain says that it may have plain rows too, which are older than all its runs.
	Plain bool
}

// Load finds a shard's runs, and reads their filters.
func Load(db Database, area, plain []byte) (Set, error) {
	s := Set{area: area, plain: plain}
	iter, err := db.Points()
	if err != nil {
		return Set{}, err
	}
	for iter.SeekGE(area); iter.Valid() && bytes.HasPrefix(iter.Key(), area); iter.Next() {
		name, r, err := readRun(iter, len(area))
		if err != nil {
			return Set{}, err
		}
		s = s.With(name, r)
	}
	for _, table := range []byte(shard.LastingTables) {
		if err := iter.Error(); err != nil {
			return Set{}, err
		}
		start := append(slices.Clip(plain), table)
		for iter.SeekGE(start); iter.Valid() && bytes.HasPrefix(iter.Key(), start); {
			name := string(shard.GroupOf(iter.Key()[len(plain):]))
			if name == "" {
				iter.Next()
				continue
			}
			s = s.edit(name, func(g *Group) { g.Plain = true })
			iter.SeekGE(end(iter.Key()[:len(plain)+len(shard.Prefixes(name)[0])]))
		}
	}
	return s, iter.Error()
}

// end is the first key after all that have a prefix.
func end(prefix []byte) []byte {
	key := slices.Clone(prefix)
	for key[len(key)-1] == 0xff {
		key = key[:len(key)-1]
	}
	key[len(key)-1]++
	return key
}

// noRows is every group that has no rows.
var noRows = new(Group)

// Group returns the group of a name, which must not be changed.
func (s Set) Group(name string) *Group {
	for _, g := range s.groups {
		if g.name == name {
			return g
		}
	}
	return noRows
}

// FilterBytes is the memory that its filters take.
func (s Set) FilterBytes() (size int64) {
	for _, g := range s.groups {
		for _, r := range g.runs {
			size += int64(len(r.filter))
		}
	}
	return size
}

// edit returns a set in which a copy of one group is changed.
func (s Set) edit(name string, change func(*Group)) Set {
	old := s.Group(name)
	g := &Group{name, shard.Prefixes(name), slices.Clone(old.runs), old.Plain}
	change(g)
	s.groups = append(slices.DeleteFunc(slices.Clone(s.groups), func(g *Group) bool { return g == old }), g)
	return s
}

// With returns a set with a newer run in one group.
func (s Set) With(name string, r *Run) Set {
	return s.edit(name, func(g *Group) { g.runs = append(g.runs, r) })
}

// NewWriter starts a group's next run, in which at most so many rows are looked up. set is to store it.
func (s Set) NewWriter(name string, keys int, set func(key, value []byte)) *Writer {
	id := uint64(1)
	if runs := s.Group(name).runs; len(runs) > 0 {
		id += runs[len(runs)-1].id()
	}
	return newWriter(binary.BigEndian.AppendUint64(groupPrefix(s.area, name), id), name, int64(keys), set)
}

// Without returns a set without the groups that lie wholly between two keys, and the spans of Pebble's keys that their runs take.
func (s Set) Without(from, to []byte) (_ Set, spans []pebble.KeyRange) {
	s.groups = slices.DeleteFunc(slices.Clone(s.groups), func(g *Group) bool {
		within := string(from) <= g.prefixes[0] && bytes.Compare(end([]byte(g.prefixes[len(g.prefixes)-1])), to) <= 0
		if within && len(g.runs) > 0 {
			spans = append(spans, spanOf(g.runs))
		}
		return within
	})
	return s, spans
}

func spanOf(runs []*Run) pebble.KeyRange {
	return pebble.KeyRange{Start: runs[0].prefix, End: end(runs[len(runs)-1].prefix)}
}
