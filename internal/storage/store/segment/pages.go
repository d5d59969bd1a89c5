package segment

import (
	"sort"
	"sync"
)

// A failover loads every subject of a shard, and so looks in each index page of its newest segments a hundred times.
const (
	cachedPageBytes = 32 << 20
	// restartEvery is the most records that a lookup decodes.
	restartEvery = 12
	// restartBytes is about what a restart takes beside its subject.
	restartBytes = 48
)

// checkedPage is an index page that can be searched. It never changes.
type checkedPage struct {
	// restarts are places to start decoding from. Each has the subject of the record before it.
	restarts []restart
	size     int
	whole    []byte
}

type restart struct {
	after string
	rest  []byte
}

// checkPage keeps stored. A checksum alone would pass a page that belongs elsewhere, so it must also begin with its fence's subject.
func checkPage(stored []byte, first string) (_ *checkedPage, err error) {
	var p page
	if p.fields, err = checked(stored); err != nil {
		return nil, err
	}
	c := &checkedPage{size: len(stored), whole: stored}
	for i := 0; len(p.rest) > 0; i++ {
		if i%restartEvery == 0 {
			c.restarts, c.size = append(c.restarts, restart{string(p.subject), p.rest}), c.size+restartBytes+len(p.subject)
		}
		if p.next(); i == 0 && string(p.subject) != first {
			return nil, errMalformed
		}
	}
	return c, p.err()
}

// open starts to read all its records.
func (c *checkedPage) open() (p page) {
	if len(c.restarts) > 0 {
		p.rest = c.restarts[0].rest
	}
	return p
}

// find returns a subject's encoded record. It works in p's memory.
func (c *checkedPage) find(subject string, p *page) (value []byte, found bool) {
	i := sort.Search(len(c.restarts), func(i int) bool { return c.restarts[i].after >= subject }) - 1
	if i < 0 {
		return nil, false
	}
	p.fields, p.subject = fields{rest: c.restarts[i].rest}, append(p.subject[:0], c.restarts[i].after...)
	for p.next() {
		if string(p.subject) >= subject {
			return p.value, string(p.subject) == subject
		}
	}
	return nil, false
}

type pageKey struct {
	segment Hash
	at      int64
}

// pages keeps about cachedPageBytes of index pages.
type pages struct {
	mu   sync.RWMutex
	kept map[pageKey]*checkedPage
	size int
}

func (ps *pages) get(key pageKey) *checkedPage {
	ps.mu.RLock()
	defer ps.mu.RUnlock()
	return ps.kept[key]
}

func (ps *pages) keep(key pageKey, p *checkedPage) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.kept[key] != nil {
		return
	}
	if ps.kept == nil {
		ps.kept = map[pageKey]*checkedPage{}
	}
	ps.size += p.size
	// A map's order makes this drop them at random.
	for other, kept := range ps.kept {
		if ps.size <= cachedPageBytes {
			break
		}
		ps.size -= kept.size
		delete(ps.kept, other)
	}
	ps.kept[key] = p
}

func (ps *pages) drop(key pageKey) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if kept := ps.kept[key]; kept != nil {
		ps.size -= kept.size
		delete(ps.kept, key)
	}
}
