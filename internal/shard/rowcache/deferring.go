package rowcache

import (
	"unsafe"

	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

// A cache writes everything back at these sizes, so that doing so holds applying up for only a millisecond or two.
const (
	mostChanges     = 8192
	mostChangesText = 512 << 10
)

// Deferring is a cache whose rows may be newer than the tables'. C is what it takes, besides a V, to write one.
type Deferring[V, C any] struct {
	Cache[V]
	// Write puts a row in the tables.
	Write func(name string, row *V, rest *C)

	// changes has a gap for each row that was written by itself.
	changes []change[C]
	gaps    int
	text    []byte
}

type change[C any] struct {
	// key is zero in a gap.
	key  hashmap.Print
	name TextSpan
	rest C
}

// TextSpan is a part of a cache's text, which is good until everything is written.
type TextSpan struct{ from, to uint32 }

// KeepText copies a text that a change needs.
func (d *Deferring[V, C]) KeepText(s string) TextSpan {
	d.text = append(d.text, s...)
	return TextSpan{uint32(len(d.text) - len(s)), uint32(len(d.text))}
}

// LendText returns a string that is good for as long as its span.
func (d *Deferring[V, C]) LendText(s TextSpan) string {
	return unsafe.String(unsafe.SliceData(d.text[s.from:s.to]), s.to-s.from)
}

// Change sets a row without writing it. first says that the tables were up to date, and that rest is zero.
func (d *Deferring[V, C]) Change(key hashmap.Print, name string, row *V) (rest *C, first bool) {
	kept := d.rows.Add(key)
	kept.store(row, d.now)
	if first = kept.change == 0; first {
		d.changes = append(d.changes, change[C]{key: key, name: d.KeepText(name)})
		kept.change = uint32(len(d.changes))
	}
	return &d.changes[kept.change-1].rest, first
}

// Changed returns nils unless a row is newer than the tables'.
func (d *Deferring[V, C]) Changed(key hashmap.Print) (*V, *C) {
	if kept := d.rows.Get(key); kept != nil && kept.change != 0 {
		return kept.load(), &d.changes[kept.change-1].rest
	}
	return nil, nil
}

// Unwritten reports whether any row is newer than the tables'.
func (d *Deferring[V, C]) Unwritten() bool { return len(d.changes) > d.gaps }

// EachChange visits those rows. Their names are lent.
func (d *Deferring[V, C]) EachChange(visit func(name string, rest *C)) {
	for i := range d.changes {
		if c := &d.changes[i]; c.key != (hashmap.Print{}) {
			visit(d.LendText(c.name), &c.rest)
		}
	}
}

// WriteOne writes a row if it is newer than the tables'.
func (d *Deferring[V, C]) WriteOne(key hashmap.Print) {
	if kept := d.rows.Get(key); kept != nil && kept.change != 0 {
		c := &d.changes[kept.change-1]
		d.Write(d.LendText(c.name), kept.load(), &c.rest)
		kept.change, c.key = 0, hashmap.Print{}
		if d.gaps++; !d.Unwritten() {
			d.changes, d.gaps, d.text = d.changes[:0], 0, d.text[:0]
		}
	}
}

// WriteNamed writes all rows, or the one that has a name.
func (d *Deferring[V, C]) WriteNamed(all bool, name string) {
	if !all {
		d.WriteOne(hashmap.OfString(name))
		return
	}
	const ahead = 8
	changes := d.changes
	for i := range changes {
		d.rows.Expect(changes[min(i+ahead, len(changes)-1)].key)
		if key := changes[i].key; key != (hashmap.Print{}) {
			d.WriteOne(key)
		}
	}
}

// Evict writes a row if need be, and drops it.
func (d *Deferring[V, C]) Evict(key hashmap.Print) {
	d.WriteOne(key)
	d.rows.Delete(key)
}

// Trim ends a batch, and drops rows that have not been set lately.
func (d *Deferring[V, C]) Trim(bytes int) {
	if len(d.changes) >= mostChanges || len(d.text) >= mostChangesText {
		d.WriteNamed(true, "")
	}
	d.now++
	for d.rows.Len() > max(bytes, 0)/d.rows.BytesPerKey() {
		d.Evict(d.Stalest())
	}
}
