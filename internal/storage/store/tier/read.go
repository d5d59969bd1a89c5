package tier

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessel-freight/tessel/internal/shard"
)

// Database is Pebble at one moment.
type Database interface {
	// Points returns an iterator without bounds, which the caller may move but not close.
	Points() (*pebble.Iterator, error)
}

// Expect starts to fetch what Find will need of the filters.
func (g *Group) Expect(key []byte) { g.expect(hashOf(key)) }

func (g *Group) expect(hash uint64) {
	for _, r := range g.runs {
		r.filter.Expect(hash)
	}
}

// Finder looks rows up. Its zero value is ready.
type Finder struct {
	key   []byte
	block block
}

// Find returns the newest row with a key in a group's runs, or nil. It is good until the database's iterator moves.
func (f *Finder) Find(db Database, g *Group, key []byte) (*Row, error) {
	hash := hashOf(key)
	// Not every caller has said what it expects, and the misses overlap only if all start at once.
	g.expect(hash)
	for _, r := range slices.Backward(g.runs) {
		if !r.filter.MayHave(hash) && shard.LookedUp(key) {
			continue
		}
		if row, err := f.findIn(db, r, key); row != nil || err != nil {
			return row, err
		}
	}
	return nil, nil
}

func (f *Finder) findIn(db Database, r *Run, key []byte) (*Row, error) {
	iter, err := db.Points()
	if err != nil {
		return nil, err
	}
	f.key = append(append(append(f.key[:0], r.prefix...), blockPart), key...)
	if !iter.SeekGE(f.key) || !bytes.HasPrefix(iter.Key(), f.key[:len(r.prefix)+1]) {
		return nil, iter.Error()
	}
	rows, err := iter.ValueAndErr()
	for f.block.start(rows); err == nil; {
		if err = f.block.next(); err != nil {
			break
		}
		switch bytes.Compare(f.block.Key, key) {
		case 0:
			return &f.block.Row, nil
		case 1:
			return nil, nil
		}
	}
	return nil, err
}

// cursor goes through a run, or through plain rows.
type cursor struct {
	block
	iter *pebble.Iterator
	// plain is the length of what each of Pebble's keys has before a plain row's, or 0 in a run.
	plain int
	// age is higher for older rows.
	age     int
	started bool
}

// advance moves to the next row, and reports whether there is one.
func (c *cursor) advance() (bool, error) {
	if len(c.rest) > 0 {
		return true, c.next()
	}
	move := c.iter.Next
	if !c.started {
		move, c.started = c.iter.First, true
	}
	if !move() {
		return false, c.iter.Error()
	}
	value, err := c.iter.ValueAndErr()
	switch {
	case err != nil:
		return false, err
	case c.plain > 0:
		c.Key, c.Value = c.iter.Key()[c.plain:], value
		return true, nil
	}
	c.start(value)
	return true, c.next()
}

func (c *cursor) before(other *cursor) bool {
	order := bytes.Compare(c.Key, other.Key)
	return order < 0 || order == 0 && c.age < other.age
}

// merger reads cursors as one. Those that have a row are in a heap.
type merger struct {
	db        Database
	all, heap []*cursor
}

// add takes the rows from a key on, out of a span of Pebble's keys. They are older than those added before.
func (m *merger) add(lower, upper []byte, plain int, from []byte) error {
	points, err := m.db.Points()
	if err != nil {
		return err
	}
	iter, err := points.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: lower, UpperBound: upper}})
	if err != nil {
		return err
	}
	c := &cursor{iter: iter, plain: plain, age: len(m.all)}
	m.all = append(m.all, c)
	for {
		if more, err := c.advance(); err != nil || !more {
			return err
		}
		if bytes.Compare(c.Key, from) >= 0 {
			m.heap = append(m.heap, c)
			return nil
		}
	}
}

func (m *merger) addRuns(runs []*Run, from []byte) error {
	for _, r := range slices.Backward(runs) {
		if err := m.add(r.key(blockPart, from), r.key(blockPart+1, nil), 0, from); err != nil {
			return err
		}
	}
	return nil
}

func (m *merger) sink(i int) {
	for h := m.heap; 2*i+1 < len(h); {
		child := 2*i + 1
		if child+1 < len(h) && h[child+1].before(h[child]) {
			child++
		}
		if h[i].before(h[child]) {
			return
		}
		h[i], h[child], i = h[child], h[i], child
	}
}

// each visits the newest row of each key, in order, until visit returns false.
func (m *merger) each(visit func(Row) bool) error {
	for i := len(m.heap) / 2; i >= 0; i-- {
		m.sink(i)
	}
	var last []byte
	for len(m.heap) > 0 {
		c := m.heap[0]
		if !bytes.Equal(c.Key, last) {
			if last = append(last[:0], c.Key...); !visit(c.Row) {
				break
			}
		}
		more, err := c.advance()
		if err != nil {
			return err
		}
		if !more {
			m.heap[0], m.heap = m.heap[len(m.heap)-1], m.heap[:len(m.heap)-1]
		}
		m.sink(0)
	}
	return nil
}

func (m *merger) close() (err error) {
	for _, c := range m.all {
		err = errors.Join(err, c.iter.Close())
	}
	return err
}

// Reaches reports whether a run may have a row from one key up to another.
func (s Set) Reaches(from, to []byte) bool {
	return slices.ContainsFunc(s.groups, func(g *Group) bool { return g.reaches(from, to) })
}

func (g *Group) reaches(from, to []byte) bool {
	return len(g.runs) > 0 && slices.ContainsFunc(g.prefixes, func(prefix string) bool {
		return prefix < string(to) && string(from[:min(len(from), len(prefix))]) <= prefix
	})
}

// Scan visits the rows from one key up to another, of the runs and of the plain rows under them, until visit returns false.
func (s Set) Scan(db Database, from, to []byte, visit func(key, value []byte) bool) (err error) {
	m := &merger{db: db}
	// The state machine leaves a visit by a panic if it cannot decode a row.
	defer func() { err = errors.Join(err, m.close()) }()
	for _, g := range s.groups {
		if !g.reaches(from, to) {
			continue
		}
		if err := m.addRuns(g.runs, from); err != nil {
			return err
		}
	}
	if err := m.add(slices.Concat(s.plain, from), slices.Concat(s.plain, to), len(s.plain), from); err != nil {
		return err
	}
	return m.each(func(row Row) bool {
		return bytes.Compare(row.Key, to) < 0 && (row.Deleted || visit(row.Key, row.Value))
	})
}
