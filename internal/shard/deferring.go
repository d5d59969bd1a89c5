package shard

import (
	"unsafe"

	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

// A cache writes everything back at these sizes, so that doing so holds applying up for only a millisecond or two.
const (
	mostChanges     = 8192
	mostChangesText = 512 << 10
)

// deferring is a cache whose rows may be newer than the tables'. C is what it takes, besides a V, to write one.
type deferring[V, C any] struct {
	cache[V]
	write func(name string, row *V, rest *C)

	// changes has a gap for each row that was written by itself.
	changes []change[C]
	gaps    int
	text    []byte
}

type change[C any] struct {
	// key is zero in a gap.
	key  hashmap.Print
	name textSpan
	rest C
}

// textSpan is a part of a cache's text, which is good until everything is written.
type textSpan struct{ from, to uint32 }

func (d *deferring[V, C]) keepText(s string) textSpan {
	d.text = append(d.text, s...)
	return textSpan{uint32(len(d.text) - len(s)), uint32(len(d.text))}
}

// lendText returns a string that is good for as long as its span.
func (d *deferring[V, C]) lendText(s textSpan) string {
	return unsafe.String(unsafe.SliceData(d.text[s.from:s.to]), s.to-s.from)
}

// change sets a row without writing it. first says that the tables were up to date, and that rest is zero.
func (d *deferring[V, C]) change(key hashmap.Print, name string, row *V) (rest *C, first bool) {
	kept := d.rows.Add(key)
	kept.store(row, d.now)
	if first = kept.change == 0; first {
		d.changes = append(d.changes, change[C]{key: key, name: d.keepText(name)})
		kept.change = uint32(len(d.changes))
	}
	return &d.changes[kept.change-1].rest, first
}

// changed returns nils unless a row is newer than the tables'.
func (d *deferring[V, C]) changed(key hashmap.Print) (*V, *C) {
	if kept := d.rows.Get(key); kept != nil && kept.change != 0 {
		return kept.load(), &d.changes[kept.change-1].rest
	}
	return nil, nil
}

func (d *deferring[V, C]) unwritten() bool { return len(d.changes) > d.gaps }

func (d *deferring[V, C]) writeOne(key hashmap.Print) {
	if kept := d.rows.Get(key); kept != nil && kept.change != 0 {
		c := &d.changes[kept.change-1]
		d.write(d.lendText(c.name), kept.load(), &c.rest)
		kept.change, c.key = 0, hashmap.Print{}
		if d.gaps++; !d.unwritten() {
			d.changes, d.gaps, d.text = d.changes[:0], 0, d.text[:0]
		}
	}
}

// writeNamed writes all rows, or the one that has a name.
func (d *deferring[V, C]) writeNamed(all bool, name string) {
	if !all {
		d.writeOne(hashmap.OfString(name))
		return
	}
	const ahead = 8
	changes := d.changes
	for i := range changes {
		d.rows.Expect(changes[min(i+ahead, len(changes)-1)].key)
		if key := changes[i].key; key != (hashmap.Print{}) {
			d.writeOne(key)
		}
	}
}

func (d *deferring[V, C]) evict(key hashmap.Print) {
	d.writeOne(key)
	d.rows.Delete(key)
}

// trim ends a batch, and drops rows that have not been set lately.
func (d *deferring[V, C]) trim(bytes int) {
	if len(d.changes) >= mostChanges || len(d.text) >= mostChangesText {
		d.writeNamed(true, "")
	}
	d.now++
	for d.rows.Len() > max(bytes, 0)/d.rows.BytesPerKey() {
		d.evict(d.stalest())
	}
}
