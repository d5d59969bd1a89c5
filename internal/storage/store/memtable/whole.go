package memtable

import (
	"bytes"
	"slices"

	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// OverWhole is Over for one who scans a large span once, to its end. Its rows are sorted in one go and merged with those below,
// where Over would put the whole table in a tree, and look up each row from below. It is not for the writer's view.
func (v View) OverWhole(below Reader) Reader {
	if v.Table == nil {
		return below
	}
	return &wholeLayer{layer{View: v, below: below}}
}

type wholeLayer struct{ layer }

func (l *wholeLayer) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	if !InOneTable(from, to) {
		return l.layer.Scan(from, to, visit)
	}
	s, h := l.history(&l.Table.rows[from[0]])
	if s == nil {
		return l.below.Scan(from, to, visit)
	}
	own := h.byKey(slices.DeleteFunc(h.latest(0, h.before(l.limit)), func(n number) bool {
		key := h.blocks.key(h.write(n))
		return bytes.Compare(key, from) < 0 || bytes.Compare(key, to) >= 0
	}))
	more := true
	// visitOwn goes as far as a key, and reports whether this table has written that too.
	visitOwn := func(through []byte) (replaced bool) {
		for more && !replaced && len(own) > 0 {
			w := h.write(own[0])
			order := bytes.Compare(h.blocks.key(w), through)
			if order > 0 {
				break
			}
			prefetch.Value(h.write(own[min(2*ahead, len(own)-1)]))
			h.blocks.expect(h.write(own[min(ahead, len(own)-1)]), true)
			own, replaced = own[1:], order == 0
			more = w.deleted() || visit(h.blocks.key(w), h.blocks.value(w))
		}
		return replaced
	}
	err := l.below.Scan(from, to, func(key, value []byte) bool {
		if replaced := visitOwn(key); more && !replaced {
			more = visit(key, value)
		}
		return more
	})
	if err == nil {
		visitOwn(to)
	}
	return err
}
