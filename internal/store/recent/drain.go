package recent

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tessel-freight/tessel/internal/shard"
)

// These read a whole table, which must have stopped changing.

// sorted returns the newest record of each key, by key.
func (t *Table) sorted(in index) []record {
	records := make([]record, 0, len(in))
	for _, at := range in {
		records = append(records, t.blocks.at(at))
	}
	slices.SortFunc(records, func(a, b record) int { return bytes.Compare(a.key(), b.key()) })
	return records
}

// Journals yields each subject, in order, with its entries. The list is good until the next.
func (t *Table) Journals() iter.Seq2[[]byte, []shard.Link] {
	return func(yield func([]byte, []shard.Link) bool) {
		var walked []record
		var links []shard.Link
		for _, last := range t.sorted(t.links) {
			walked, links = t.blocks.back(walked[:0], last, 0), links[:0]
			for _, r := range slices.Backward(walked) {
				links = append(links, r.link())
			}
			if !yield(last.key(), links) {
				return
			}
		}
	}
}

// Row is the last that was written to a key.
type Row struct {
	Key, Value []byte
	Deleted    bool
}

// Rows yields the rows that were written and not discarded, in order.
func (t *Table) Rows() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for _, r := range t.sorted(t.rows) {
			key := r.key()
			holds := func(s Span) bool { return bytes.Compare(s.From, key) <= 0 && bytes.Compare(key, s.To) < 0 }
			if !slices.ContainsFunc(t.discarded, holds) && !yield(Row{key, r.value(), r.deleted()}) {
				return
			}
		}
	}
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
