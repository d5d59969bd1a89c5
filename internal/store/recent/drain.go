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
func (t *Table) sorted(in *index) []keyed {
	list := make([]keyed, 0, in.Len())
	for _, at := range in.From(fingerprint.Print{}) {
		list = append(list, keyed{at: *at})
	}
	// Keys are far apart in the blocks, so they are sorted as a copy.
	keys := make([]byte, 0, usualKeyBytes*len(list))
	for i := range list {
		t.blocks.at(list[min(i+ahead, len(list)-1)].at).expect(2 * lineBytes)
		list[i].start = uint32(len(keys))
		keys = append(keys, t.blocks.at(list[i].at).key()...)
		list[i].end = uint32(len(keys))
	}
	slices.SortFunc(list, func(a, b keyed) int { return bytes.Compare(keys[a.start:a.end], keys[b.start:b.end]) })
	return list
}

// keyed is a record, and where a copy of its key is.
type keyed struct {
	at         ref
	start, end uint32
}

const (
	lineBytes     = 64
	usualKeyBytes = 48
	// typicalBytes is about the size of an entry's record.
	typicalBytes = 6 * lineBytes
	// abreast is how many subjects' records are traced together, so that their misses of the cache overlap.
	abreast = 16
)

func (r record) expect(size int) { prefetch.Bytes(r[:min(size, len(r))]) }

// Journal is one subject's entries in a table.
type Journal struct {
	Links []shard.Link
	// Ranks says for each how many of the table's entries were saved before it.
	Ranks []uint32
}

// Subjects is how many subjects have entries in the table.
func (t *Table) Subjects() int { return t.links.Len() }

// Journals yields each subject, in order, with its entries, which are good until the next.
func (t *Table) Journals() iter.Seq2[[]byte, Journal] {
	return func(yield func([]byte, Journal) bool) {
		var chains [abreast][]record
		var j Journal
		for newest := range slices.Chunk(t.sorted(&t.links), abreast) {
			t.trace(chains[:len(newest)], newest)
			for _, chain := range chains[:len(newest)] {
				j.Links, j.Ranks = j.Links[:0], j.Ranks[:0]
				for _, r := range slices.Backward(chain) {
					j.Links, j.Ranks = append(j.Links, r.link()), append(j.Ranks, r.rank())
				}
				if !yield(chain[0].key(), j) {
					return
				}
			}
		}
	}
}

// trace fills each chain with the records of one key, from its newest back.
func (t *Table) trace(chains [][]record, newest []keyed) {
	for i, k := range newest {
		r := t.blocks.at(k.at)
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

// Rows returns the rows that were written and not discarded, in order.
func (t *Table) Rows() []Row {
	list := t.sorted(&t.rows)
	rows := make([]Row, 0, len(list))
	for i, k := range list {
		t.blocks.at(list[min(i+ahead, len(list)-1)].at).expect(2 * lineBytes)
		r := t.blocks.at(k.at)
		holds := func(s Span) bool { return bytes.Compare(s.From, r.key()) <= 0 && bytes.Compare(r.key(), s.To) < 0 }
		if !slices.ContainsFunc(t.discarded, holds) {
			rows = append(rows, Row{r.key(), r.value(), r.deleted()})
		}
	}
	return rows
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
