package recent

import (
	"bytes"
	"slices"

	"github.com/tessel-freight/tessel/internal/chain"
	"github.com/tessel-freight/tessel/internal/fingerprint"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Reader is a shard's state at one moment.
type Reader interface {
	shard.Reader
	// Passed counts the deleted and replaced rows that its scans have stepped over.
	Passed() int
}

// View is a table as it stood at one moment. The zero View is of no table.
type View struct {
	Table   *Table
	limit   ref
	ordered *tree
	order   []ref
}

// View returns the table as it stands. Only the writer may ask.
func (t *Table) View() View {
	t.settle()
	if t.shown == nil {
		t.shown = t.ordered.Clone()
	}
	return View{t, t.end, t.shown, t.order}
}

// Live returns a view that follows every write, for the writer alone.
func (t *Table) Live() View { return View{Table: t, limit: everything, ordered: t.ordered} }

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

// newest returns the last record of a key that the view sees, or nil.
func (v View) newest(in *index, key fingerprint.Print) (record, blocks) {
	if v.limit == everything {
		v.Table.settle()
	}
	var at ref
	v.Table.mu.Lock()
	if newest := in.Get(key); newest != nil {
		at = *newest
	}
	held := v.Table.blocks
	v.Table.mu.Unlock()
	for at >= v.limit && at != 0 {
		at = held.at(at).previous()
	}
	if at == 0 {
		return nil, nil
	}
	return held.at(at), held
}

func (v View) row(key []byte) record {
	r, _ := v.newest(&v.Table.rows, fingerprint.Of(key))
	return r
}

func (l *layer) Get(key []byte) ([]byte, bool, error) {
	if r := l.row(key); r != nil {
		return bytes.Clone(r.value()), !r.deleted(), nil
	}
	return l.below.Get(key)
}

func (l *layer) Head(subject string) (uint64, chain.Hash, error) {
	if r, _ := l.newest(&l.Table.links, fingerprint.OfString(subject)); r != nil {
		link := r.link()
		return link.Position, link.Hash, nil
	}
	return l.below.Head(subject)
}

// nearHead is how many entries back it is cheaper to walk than to ask below first.
const nearHead = 256

func (l *layer) Links(subject string, after uint64, visit func(shard.Link) bool) error {
	last, held := l.newest(&l.Table.links, fingerprint.OfString(subject))
	if last == nil {
		return l.below.Links(subject, after, visit)
	}
	if last.position() <= after {
		return nil
	}
	var walked []record
	if last.position()-after <= nearHead {
		walked = held.back(last, after)
	}
	if len(walked) == 0 || walked[len(walked)-1].position() > after+1 {
		more := true
		err := l.below.Links(subject, after, func(link shard.Link) bool {
			after, more = link.Position, visit(link)
			return more
		})
		if err != nil || !more {
			return err
		}
	}
	if len(walked) == 0 && after < last.position() {
		walked = held.back(last, after)
	}
	for _, r := range slices.Backward(walked) {
		// Below has the table's own entries too, from the moment that its checkpoint is written.
		if r.position() > after && !visit(r.link()) {
			break
		}
	}
	return nil
}

// back lists a subject's entries from the given one down to just after a position.
func (b blocks) back(r record, after uint64) (walked []record) {
	for {
		walked = append(walked, r)
		if r.previous() == 0 || r.position() == after+1 {
			return walked
		}
		r = b.at(r.previous())
	}
}
