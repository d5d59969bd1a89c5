package memtable

import (
	"bytes"
	"sync"

	"github.com/RaduBerinde/btreemap"
)

const (
	treeDegree = 8
	// orderedBytes is about what a key takes in a tree.
	orderedBytes = 80
)

// tree holds rows without the deleted ones. Its keys and values point into the blocks.
type tree = btreemap.BTreeMap[[]byte, []byte]

// sorted has a series' rows in order. A scan brings it up to date, so a row that comes and
// goes between two scans is never sorted. A scan waits only for work that it needs itself.
type sorted struct {
	mu   sync.Mutex
	tree *tree
	// through is the last write that the tree has.
	through number
}

// ordered returns the rows of one table that the view sees, or nil if it sees none.
func (v View) ordered(table byte) *tree {
	s, h := v.history(&v.Table.rows[table])
	if s == nil {
		return nil
	}
	seen := h.before(v.limit)
	s.sorted.mu.Lock()
	v.Table.treeRows.Add(int64(s.sorted.advance(h, seen)))
	rows, through := s.sorted.tree, s.sorted.through
	// No view is ahead of the writer's, so none changes the tree while the writer reads it.
	if v.limit != everything {
		rows = rows.Clone()
	}
	s.sorted.mu.Unlock()
	if through > seen {
		_, h = v.history(&v.Table.rows[table])
	}
	for n := through; n > seen; n-- {
		w := h.write(n)
		if w.previous == 0 {
			rows.Delete(h.blocks.key(w))
		} else {
			h.file(rows, h.write(w.previous))
		}
	}
	return rows
}

// advance takes in the writes up to a number, and returns how many rows that added.
func (s *sorted) advance(h history, through number) (added int) {
	if s.tree == nil {
		s.tree = btreemap.New[[]byte, []byte](treeDegree, bytes.Compare)
	}
	if through <= s.through {
		return 0
	}
	before := s.tree.Len()
	for _, n := range h.latest(s.through, through) {
		if w := h.write(n); !w.deleted() || w.first <= s.through {
			h.file(s.tree, w)
		}
	}
	s.through = through
	return s.tree.Len() - before
}

func (h history) file(rows *tree, w *write) {
	if w.deleted() {
		rows.Delete(h.blocks.key(w))
	} else {
		rows.ReplaceOrInsert(h.blocks.key(w), h.blocks.value(w))
	}
}
