package recent

import "github.com/tessel-freight/tessel/internal/shard"

// Count is how many entries the view has, of all subjects.
func (v View) Count() int { return len(v.order) }

// InOrder visits the view's entries in the order of their saving, apart from the
// first few, and reports whether visit wants more.
func (v View) InOrder(skip int, visit func(subject []byte, link shard.Link) bool) bool {
	if skip >= len(v.order) {
		return true
	}
	v.Table.mu.Lock()
	held := v.Table.blocks
	v.Table.mu.Unlock()
	for _, at := range v.order[skip:] {
		if r := held.at(at); !visit(r.key(), r.link()) {
			return false
		}
	}
	return true
}
