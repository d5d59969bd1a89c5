package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

// edit is a named row before and after a step. nil stands for no row.
type edit[T any] struct {
	name          string
	before, after *T
	// print is that of a commitment's id.
	print hashmap.Print
}

// edits holds the rows that a step changes, in the order in which it first names them. It must not be copied.
type edits[T any] struct {
	list []*edit[T]
	// byName is made only for a long list.
	byName map[string]*edit[T]
	// Most steps change one row, if any.
	first edit[T]
	room  [1]*edit[T]
}

// fewEdits are found faster without a map.
const fewEdits = 8

// find returns the edit of a row, or nil.
func (e *edits[T]) find(name string) *edit[T] {
	if e.byName != nil {
		return e.byName[name]
	}
	for _, known := range e.list {
		if known.name == name {
			return known
		}
	}
	return nil
}

// touch returns the edit of a row, which load reads the first time.
func (e *edits[T]) touch(name string, load func() *T) *edit[T] {
	if known := e.find(name); known != nil {
		return known
	}
	return e.add(name, load())
}

// add begins the edit of a row that has none.
func (e *edits[T]) add(name string, row *T) *edit[T] {
	added := &e.first
	if e.list == nil {
		e.list = e.room[:0]
	} else {
		added = new(edit[T])
	}
	added.name, added.before, added.after, e.list = name, row, row, append(e.list, added)
	switch {
	case e.byName != nil:
		e.byName[name] = added
	case len(e.list) > fewEdits:
		e.byName = make(map[string]*edit[T])
		for _, known := range e.list {
			e.byName[known.name] = known
		}
	}
	return added
}

// growth is how much the edits add to a total, given what each row counts for.
func (e *edits[T]) growth(weigh func(*T) usage) (sum usage) {
	for _, changed := range e.list {
		before, after := weigh(changed.before), weigh(changed.after)
		sum.items += after.items - before.items
		sum.bytes += after.bytes - before.bytes
	}
	return sum
}

// usage is an amount of something that a subject has waiting.
type usage struct{ items, bytes int64 }

func (u usage) exceeds(now, limit usage) bool {
	return u.items > 0 && now.items+u.items > limit.items || u.bytes > 0 && now.bytes+u.bytes > limit.bytes
}

// checkRoom refuses growth that would pass a limit.
func checkRoom(what string, now, growth, limit usage) *tesselv1.Refusal {
	if !growth.exceeds(now, limit) {
		return nil
	}
	code := refusal.Overloaded
	if growth.exceeds(usage{}, limit) {
		code = refusal.TooLarge
	}
	return refusal.New(code, "a subject may have %d %s, of %d bytes in all", limit.items, what, limit.bytes)
}
