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
