package recent

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tessel-freight/tessel/internal/fingerprint"
	"github.com/tessel-freight/tessel/internal/prefetch"
	"github.com/tessel-freight/tessel/internal/shard"
)

// These read a whole table, which must have stopped changing.

// ahead is how many records before its turn a record is asked of memory.
const ahead = 8

// sorted returns the newest record of each key, by key.
func (t *Table) sorted(in *index) []record {
	records := make([]record, 0, in.Len())
	for _, at := range in.From(fingerprint.Print{}) {
		records = append(records, t.blocks.at(*at))
	}
	// Keys are far apart in the blocks, so they are sorted as a copy.
	type keyed struct{ start, end, record uint32 }
	keys, order := make([]byte, 0, 32*len(records)), make([]keyed, len(records))
	for i, r := range records {
		records[min(i+ahead, len(records)-1)].expect(2 * lineBytes)
		start := len(keys)
		keys = append(keys, r.key()...)
		order[i] = keyed{uint32(start), uint32(len(keys)), uint32(i)}
	}
	slices.SortFunc(order, func(a, b keyed) int { return bytes.Compare(keys[a.start:a.end], keys[b.start:b.end]) })
	sorted := make([]record, len(records))
	for i, k := range order {
		sorted[i] = records[k.record]
	}
	return sorted
}

const (
	lineBytes = 64
	// typicalBytes is about the size of an entry's record.
	typicalBytes = 6 * lineBytes
	// abreast is how many subjects' records are traced together, so that their misses of the cache overlap.
	abreast = 16
)

func (r record) expect(size int) { prefetch.Bytes(r[:min(size, len(r))]) }

// Journals yields each subject, in order, with its entries. The list is good until the next.
func (t *Table) Journals() iter.Seq2[[]byte, []shard.Link] {
	return func(yield func([]byte, []shard.Link) bool) {
		var chains [abreast][]record
		var links []shard.Link
		for newest := range slices.Chunk(t.sorted(&t.links), abreast) {
			t.trace(chains[:len(newest)], newest)
			for i, last := range newest {
				links = links[:0]
				for _, r := range slices.Backward(chains[i]) {
					links = append(links, r.link())
				}
				if !yield(last.key(), links) {
					return
				}
			}
		}
	}
}

// trace fills each chain with the records of one key, from its newest back.
func (t *Table) trace(chains [][]record, newest []record) {
	for i, r := range newest {
		r.expect(typicalBytes)
		chains[i] = append(chains[i][:0], r)
	}
	for depth, more := 0, true; more; depth++ {
		more = false
		for i, chain := range chains {
			if len(chain) > depth && chain[depth].previous() != 0 {
				r := t.blocks.at(chain[depth].previous())
				r.expect(typicalBytes)
				chains[i], more = append(chain, r), true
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
		for _, r := range t.sorted(&t.rows) {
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
