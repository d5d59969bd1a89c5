package memtable

import "github.com/tessel-freight/tessel/internal/shard"

// Count is how many entries the view has, of all subjects.
func (v View) Count() int { return v.entries }

// InOrder visits the view's entries in the order of their saving, apart from the
// first few, and reports whether visit wants more.
func (v View) InOrder(skip int, visit func(subject []byte, link shard.Link) bool) bool {
	if skip >= v.entries {
		return true
	}
	_, h := v.history(&v.Table.entries)
	for i := skip; i < v.entries; i++ {
		if w := &h.writes[i]; !visit(h.blocks.key(w), h.blocks.link(w)) {
			return false
		}
	}
	return true
}
