package memtable

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/tessel-freight/tessel/internal/platform/prefetch"
	"github.com/tessel-freight/tessel/internal/shard"
)

// These read a whole table, which must have stopped changing.

// ahead is how many writes before its turn a write is asked of memory.
const ahead = 8

// Journal is one subject's entries in a table.
type Journal struct {
	Links []shard.Link
	// Ranks says for each how many of the table's entries were saved before it.
	Ranks []uint32
}

// Subjects is how many subjects have entries in the table.
func (t *Table) Subjects() int { return t.entries.newest.Len() }

// Journals yields each subject, in order, with its entries, which are good until the next.
func (t *Table) Journals() iter.Seq2[[]byte, Journal] {
	return func(yield func([]byte, Journal) bool) {
		h := history{t.entries.writes, t.blocks}
		ranks := h.bySubject(t.Subjects())
		defer spareIndexes.Put(ranks)
		var j Journal
		for i, rank := range ranks {
			prefetch.Value(&h.writes[ranks[min(i+2*ahead, len(ranks)-1)]])
			h.blocks.expect(&h.writes[ranks[min(i+ahead, len(ranks)-1)]], true)
			w := &h.writes[rank]
			if j.Links = append(j.Links, h.blocks.link(w)); i+1 < len(ranks) && h.writes[ranks[i+1]].first == w.first {
				continue
			}
			if j.Ranks = ranks[i+1-len(j.Links) : i+1]; !yield(h.blocks.key(w), j) {
				return
			}
			j.Links = j.Links[:0]
		}
	}
}

// bySubject returns the ranks of all entries, by subject and then by position. Only the subjects are sorted, and the entries are counted into place.
func (h history) bySubject(subjects int) []uint32 {
	firsts, places := make([]number, 0, subjects), spareIndexes.Zeros(len(h.writes)+1)
	defer spareIndexes.Put(places)
	for i := range h.writes {
		w := &h.writes[i]
		if places[w.first]++; w.previous == 0 {
			firsts = append(firsts, w.first)
		}
	}
	next := uint32(0)
	for _, first := range h.byKey(firsts) {
		places[first], next = next, next+places[first]
	}
	ranks := spareIndexes.Get(len(h.writes))[:len(h.writes)]
	for i := range h.writes {
		place := &places[h.writes[i].first]
		ranks[*place] = uint32(i)
		*place++
	}
	return ranks
}

// Row is the last that was written to a key.
type Row struct {
	Key, Value []byte
	Deleted    bool
}

// Rows yields the rows of one of the shard's tables that were written, in order.
// It leaves out those that were discarded, or inserted and then deleted.
func (t *Table) Rows(table byte) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		if t.rows[table] == nil {
			return
		}
		h := history{t.rows[table].writes, t.blocks}
		list := h.byKey(slices.DeleteFunc(h.latest(0, number(len(h.writes))), func(n number) bool {
			return h.write(n).deleted() && h.write(h.write(n).first).inserted
		}))
		for i, n := range list {
			prefetch.Value(h.write(list[min(i+2*ahead, len(list)-1)]))
			h.blocks.expect(h.write(list[min(i+ahead, len(list)-1)]), true)
			w := h.write(n)
			key := h.blocks.key(w)
			holds := func(s Span) bool { return bytes.Compare(s.From, key) <= 0 && bytes.Compare(key, s.To) < 0 }
			if !slices.ContainsFunc(t.discarded, holds) && !yield(Row{key, h.blocks.value(w), w.deleted()}) {
				return
			}
		}
	}
}

// Check finds a row that has changed since it was written. Once one is saved under another key, no lookup would come upon it.
func (t *Table) Check() error {
	for _, s := range t.rows {
		for i := 0; s != nil && i < len(s.writes); i++ {
			if w := &s.writes[i]; w.sum != t.blocks.sum(w) {
				return fmt.Errorf("%w: row %q has changed in memory", shard.ErrDamaged, t.blocks.key(w))
			}
		}
	}
	return nil
}

// Keys is how many keys of one of the shard's tables were written.
func (t *Table) Keys(table byte) int {
	if t.rows[table] == nil {
		return 0
	}
	return t.rows[table].newest.Len()
}

// Discarded returns the spans that were discarded, in order and apart.
func (t *Table) Discarded() (spans []Span) {
	for _, s := range slices.SortedFunc(slices.Values(t.discarded), func(a, b Span) int { return bytes.Compare(a.From, b.From) }) {
		switch last := len(spans) - 1; {
		case last < 0 || bytes.Compare(spans[last].To, s.From) < 0:
			spans = append(spans, s)
		case bytes.Compare(spans[last].To, s.To) < 0:
			spans[last].To = s.To
		}
	}
	return spans
}
