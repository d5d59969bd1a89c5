package tier

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// fanout is how many runs of one size are merged.
	fanout = 8
	// leastBytes is what a smaller run counts for, so that small runs never gather in great numbers.
	leastBytes = 256 << 10
	// A run of largeBytes is merged no further, which bounds the time and the disk that a merge takes.
	largeBytes = 1 << 30
	// mostLarge bounds the large runs of a group, and so the filters that a lookup tries.
	mostLarge = 16
	// A group is purged of deleted rows once they are one key in purgeShare, and at least leastPurged.
	purgeShare, leastPurged = 8, 1024
)

// Merge is work on some consecutive runs of a group. They become one run, or else plain rows.
type Merge struct {
	name string
	runs []*Run
	// toPlain hands a group's oldest run over to Pebble. That keeps no filter in memory, but reads for each lookup in the group.
	toPlain bool
	merged  *Run
}

// NextMerge returns the work that is due in a set whose filters may take so much memory, or nil.
func (s Set) NextMerge(filterRoom int64) *Merge {
	var most int64
	var largest *Group
	for _, g := range s.groups {
		large := 0
		for i, r := range g.runs {
			if r.bytes >= largeBytes {
				large = i + 1
			}
		}
		switch purge := g.needsPurge(); {
		case large > mostLarge, purge && g.Plain:
			return &Merge{name: g.name, runs: g.runs[:1], toPlain: true}
		case purge:
			return &Merge{name: g.name, runs: g.runs}
		}
		if runs := crowded(g.runs[large:]); runs != nil {
			return &Merge{name: g.name, runs: runs}
		}
		if len(g.runs) > 0 && int64(len(g.runs[0].filter)) > most {
			largest, most = g, int64(len(g.runs[0].filter))
		}
	}
	if s.FilterBytes() > filterRoom {
		return &Merge{name: largest.name, runs: largest.runs[:1], toPlain: true}
	}
	return nil
}

func (g *Group) needsPurge() bool {
	keys, deleted := count(g.runs)
	return deleted >= max(leastPurged, keys/purgeShare)
}

func count(runs []*Run) (keys, deleted int64) {
	for _, r := range runs {
		keys, deleted = keys+r.keys, deleted+r.deleted
	}
	return keys, deleted
}

// crowded returns the runs from the oldest on that is a small part of itself and the newer ones, or nil.
func crowded(runs []*Run) (due []*Run) {
	var sum int64
	for i, r := range slices.Backward(runs) {
		size := max(r.bytes, leastBytes)
		// Runs of one tier differ somewhat in size.
		if sum += size; len(runs)-i >= fanout && sum >= size*(fanout-2) {
			due = runs[i:]
		}
	}
	return due
}

// Output takes a merge's keys and values for Pebble, in order.
type Output interface {
	Set(key, value []byte)
	Delete(key []byte)
	// Err is not nil once the merge should give up.
	Err() error
}

// rowsPerLook is how many rows a merge writes between two looks at its output.
const rowsPerLook = 1024

// Write does the work, on a database that has the set's runs. Its output is to replace Span.
func (m *Merge) Write(s Set, db Database, out Output) (err error) {
	in := &merger{db: db}
	defer func() { err = errors.Join(err, in.close(), out.Err()) }()
	if err := in.addRuns(m.runs, nil); err != nil {
		return err
	}
	add := plainWriter(s.plain, out)
	// A deletion is kept only while there may be an older row for it to hide.
	purges := !s.Group(m.name).Plain && s.Group(m.name).runs[0] == m.runs[0]
	if !m.toPlain {
		keys, deleted := count(m.runs)
		if purges { // Nearly each takes a row with it.
			keys = max(keys-2*deleted, (keys-deleted)/purgeShare)
		}
		w := newWriter(m.runs[0].prefix, m.name, keys, out.Set)
		add = w.Add
		defer func() { m.merged = w.Finish() }()
	}
	seen := 0
	return in.each(func(row Row) bool {
		if seen++; !purges || !row.Deleted {
			add(row)
		}
		return seen%rowsPerLook != 0 || out.Err() == nil
	})
}

func plainWriter(prefix []byte, out Output) func(Row) {
	key := slices.Clone(prefix)
	return func(row Row) {
		if key = append(key[:len(prefix)], row.Key...); row.Deleted {
			out.Delete(key)
		} else {
			out.Set(key, row.Value)
		}
	}
}

// Span is the part of Pebble's keys that the merge's runs take.
func (m *Merge) Span() pebble.KeyRange { return spanOf(m.runs) }

// After returns a set as a written merge leaves it. It returns false if the set no longer has the merge's runs.
func (s Set) After(m *Merge) (Set, bool) {
	first := slices.Index(s.Group(m.name).runs, m.runs[0])
	if first < 0 {
		return s, false
	}
	return s.edit(m.name, func(g *Group) {
		if g.runs = slices.Delete(g.runs, first, first+len(m.runs)); m.toPlain {
			g.Plain = true
		} else {
			g.runs = slices.Insert(g.runs, first, m.merged)
		}
	}), true
}
