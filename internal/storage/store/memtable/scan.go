package memtable

import (
	"bytes"
	"slices"
	"sort"

	"github.com/RaduBerinde/btreemap"

	"github.com/tessel-freight/tessel/internal/shard"
)

func (l *layer) Passed() int { return l.passed + l.below.Passed() }

func (l *layer) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	more, next := true, bytes.Clone(from)
	// A table's rows are put in order only once the scan reaches it. One that ends where a table begins does not.
	var ordered *tree
	table := -1
	visitOwn := func(before []byte) bool {
		for {
			if ordered != nil {
				ordered.AscendFunc(btreemap.GE(next), btreemap.LT(before), func(key, value []byte) bool {
					more = visit(key, value)
					return more
				})
			}
			following := max(table+1, tableOf(next))
			if !more || following > tableOf(before) || following == tableOf(before) && len(before) == 1 {
				return more
			}
			if table, ordered = following, nil; shard.Scanned([]byte{byte(table)}) || table == tableOf(from) && InOneTable(from, to) {
				ordered = l.ordered(byte(table))
			}
		}
	}
	err := l.scanBelow(from, to, func(key, value []byte) bool {
		more = visitOwn(key) && visit(key, value)
		next = append(next[:0], key...)
		return more
	})
	if err == nil && more {
		visitOwn(to)
	}
	return err
}

func tableOf(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	return int(key[0])
}

// InOneTable reports whether one table has all the keys from one up to another. Only such a scan is sure to come upon every row.
func InOneTable(from, to []byte) bool {
	return len(from) > 0 && bytes.Compare(to, []byte{from[0] + 1}) <= 0
}

// scanBelow visits the rows below that this table has neither replaced nor
// deleted. It notes long runs of dead rows, so that each is walked only once.
func (l *layer) scanBelow(from, to []byte, visit func(key, value []byte) bool) error {
	note := l.noteGap
	if !InOneTable(from, to) {
		note = func(_, _ []byte, _ int) {} // A table below may skip rows that are alive.
	}
	// No row from start up to the scan's place is alive.
	start, passed := bytes.Clone(from), l.Passed()
	if end := l.gapEnd(start); end != nil {
		from = end
	} else if from == nil { // Below, nil means that the scan is done.
		from = []byte{}
	}
	for from != nil && bytes.Compare(from, to) < 0 {
		stopped, lower := false, from
		from = nil
		err := l.below.Scan(lower, to, func(key, value []byte) bool {
			if _, written := l.row(key); written {
				l.passed++
				return true
			}
			note(start, key, l.Passed()-passed)
			if stopped = !visit(key, value); stopped {
				return false
			}
			start, passed = append(append(start[:0], key...), 0), l.Passed()
			from = l.gapEnd(start)
			return from == nil
		})
		if err != nil || stopped {
			return err
		}
	}
	note(start, to, l.Passed()-passed)
	return nil
}

const (
	// gapRows is how many dead rows in a row are worth a note.
	gapRows = 32
	maxGaps = 1024
)

// gap is a span in which no row below the table is alive. That stays true, since
// what is below never changes and the table never forgets a key.
type gap struct {
	Span
	// since is the limit of the first view for which it holds.
	since ref
}

// gaps are in order, and none lies within another.
type gaps []gap

// after returns the place of the first gap that starts after a key.
func (g gaps) after(key []byte) int {
	return sort.Search(len(g), func(i int) bool { return bytes.Compare(g[i].From, key) > 0 })
}

// gapEnd returns the end of the gap that holds a key, or nil.
func (v View) gapEnd(key []byte) []byte {
	t := v.Table
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := t.gaps.after(key) - 1; i >= 0 && t.gaps[i].since <= v.limit && bytes.Compare(key, t.gaps[i].To) < 0 {
		return t.gaps[i].To
	}
	return nil
}

func (v View) noteGap(from, to []byte, rows int) {
	if rows < gapRows {
		return
	}
	t, found := v.Table, gap{Span{bytes.Clone(from), bytes.Clone(to)}, v.limit}
	if v.limit == everything {
		found.since = t.end
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.ContainsFunc(t.gaps, func(g gap) bool { return g.covers(found.Span) }) {
		return
	}
	if t.gaps = slices.DeleteFunc(t.gaps, func(g gap) bool { return found.covers(g.Span) }); len(t.gaps) == maxGaps {
		t.gaps = nil
	}
	t.gaps = slices.Insert(t.gaps, t.gaps.after(from), found)
}

func (s Span) covers(other Span) bool {
	return bytes.Compare(s.From, other.From) <= 0 && bytes.Compare(other.To, s.To) <= 0
}
