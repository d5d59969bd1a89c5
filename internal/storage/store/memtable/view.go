package memtable

import (
	"bytes"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Reader is a shard's state at one moment.
type Reader interface {
	shard.Reader
	// Passed counts the deleted and replaced rows that its scans have stepped over.
	Passed() int
	// Expect is a hint that a key will be looked up shortly.
	Expect(key []byte)
}

// View is a table as it stood at one moment. The zero View is of no table.
type View struct {
	Table   *Table
	limit   ref
	entries int

	entryBytes int64
}

// View returns the table as it stands. Only the writer may ask.
func (t *Table) View() View {
	t.settle()
	return View{t, t.end, len(t.entries.writes), t.entryBytes}
}

// Live returns a view that follows every write, for the writer alone.
func (t *Table) Live() View { return View{Table: t, limit: everything} }

// Over lays the view over an older state, for one goroutine. That state may or
// may not include what the view has.
func (v View) Over(below Reader) Reader {
	if v.Table == nil {
		return below
	}
	return &layer{View: v, below: below}
}

type layer struct {
	View
	below  Reader
	passed int
}

// history returns one of the table's series, which may be nil, and at least the writes that the view sees.
func (v View) history(place **series) (*series, history) {
	if v.limit == everything {
		v.Table.settle()
	}
	v.Table.mu.Lock()
	defer v.Table.mu.Unlock()
	if *place == nil {
		return nil, history{}
	}
	return *place, history{(*place).writes, v.Table.blocks}
}

// newest returns the last write of a key that the view sees, or nil.
func (v View) newest(place **series, key hashmap.Print) (*write, history) {
	t, last := v.Table, number(0)
	var h history
	if v.limit != everything {
		t.mu.Lock()
	}
	if s := *place; s != nil {
		if known := s.newest.Get(key); known != nil {
			last, h = known.last, history{s.writes, t.blocks}
		}
	}
	if v.limit != everything {
		t.mu.Unlock()
	}
	for last != 0 && h.write(last).at >= v.limit {
		last = h.write(last).previous
	}
	if last == 0 {
		return nil, h
	}
	return h.write(last), h
}

// row returns the value that was last written to a key, which is nil if that deleted it.
func (v View) row(key []byte) (value []byte, written bool) {
	t, hashed := v.Table, hashmap.Of(key)
	if v.limit == everything {
		for i := len(t.arrivals) - 1; i >= 0; i-- {
			if a := &t.arrivals[i]; a.key == hashed && a.series != t.entries {
				return t.blocks.value(&a.write), true
			}
		}
	}
	if w, h := v.newest(&t.rows[key[0]], hashed); w != nil {
		return h.blocks.value(w), true
	}
	return nil, false
}

func (l *layer) Get(key []byte) ([]byte, bool, error) {
	value, written := l.row(key)
	switch {
	case !written:
		return l.below.Get(key)
	case l.limit == everything:
		return value, value != nil, nil
	default:
		return bytes.Clone(value), value != nil, nil
	}
}

// Expect leaves a view's index alone unless it is the writer's, since that may change.
func (l *layer) Expect(key []byte) {
	if l.limit == everything && l.Table.rows[key[0]] != nil {
		l.Table.rows[key[0]].newest.Expect(hashmap.Of(key))
	}
	l.below.Expect(key)
}

// lastEntry returns the newest of a subject's entries that the view sees, or nil.
func (v View) lastEntry(subject string) (*write, history) {
	if v.limit == everything {
		v.Table.settle()
	}
	return v.newest(&v.Table.entries, hashmap.OfString(subject))
}

func (l *layer) Head(subject string) (uint64, chain.Hash, error) {
	if w, h := l.lastEntry(subject); w != nil {
		link := h.blocks.link(w)
		return link.Position, link.Hash, nil
	}
	return l.below.Head(subject)
}

// nearHead is how many entries back it is cheaper to walk than to ask below first.
const nearHead = 256

func (l *layer) Links(subject string, after uint64, visit func(shard.Link) bool) error {
	last, h := l.lastEntry(subject)
	if last == nil {
		return l.below.Links(subject, after, visit)
	}
	head := h.blocks.link(last).Position
	if head <= after {
		return nil
	}
	var walked []*write
	if head-after <= nearHead {
		walked = h.back(last, head-after)
	}
	if uint64(len(walked)) < head-after {
		more := true
		err := l.below.Links(subject, after, func(link shard.Link) bool {
			after, more = link.Position, visit(link)
			return more
		})
		if err != nil || !more {
			return err
		}
	}
	if len(walked) == 0 && after < head {
		walked = h.back(last, head-after)
	}
	for _, w := range slices.Backward(walked) {
		// Below has the table's own entries too, from the moment that its checkpoint is written.
		if link := h.blocks.link(w); link.Position > after && !visit(link) {
			break
		}
	}
	return nil
}

// back lists a write and those of its key before it, up to a count.
func (h history) back(w *write, count uint64) (walked []*write) {
	for walked = append(walked, w); w.previous != 0 && uint64(len(walked)) < count; walked = append(walked, w) {
		w = h.write(w.previous)
	}
	return walked
}
