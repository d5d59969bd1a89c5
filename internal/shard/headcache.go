package shard

import (
	"strings"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/shard/rowcache"
)

// tip is what a cache keeps of a head.
type tip struct {
	position uint64
	hash     chain.Hash
	row      shortRow
}

// shortRow is an encoded SubjectRow, as it was last saved. Only that of a subject
// with a long pin, or that was just taken over, does not fit.
type shortRow struct {
	size  uint8
	bytes [63]byte
}

func (r *shortRow) set(row []byte) {
	r.size = uint8(min(len(row), len(r.bytes)+1))
	copy(r.bytes[:], row)
}

func (r *shortRow) fits() bool { return int(r.size) <= len(r.bytes) }

// listing is what the indexes say of a subject.
type listing struct {
	run     uint64
	pending bool
}

// relisting is a change that the index of pending subjects has yet to show.
type relisting struct{ written, now listing }

// heads gives a machine's commands their heads. A nil one caches nothing.
type heads struct {
	cached rowcache.Deferring[tip, relisting]
	out    *rowWriter
	// A command has one copy of each head. Most need only the first, whose memory is reused.
	first      head
	firstTaken bool
	others     map[hashmap.Print]*head
	names      strings.Builder
	encoded    []byte
}

func newHeads(out *rowWriter) *heads {
	hs := &heads{out: out}
	hs.cached.Write = func(subject string, t *tip, r *relisting) { out.writeHead(subject, t.row.bytes[:t.row.size], *r) }
	return hs
}

func (hs *heads) unwritten() bool { return hs.cached.Unwritten() }

func (hs *heads) writeBack(scope Scope) {
	hs.cached.WriteNamed(scope.All, scope.Subject)
	if !scope.Pending {
		return
	}
	hs.cached.EachChange(func(subject string, r *relisting) {
		if r.written != r.now {
			hs.out.relist(subject, *r)
			r.written = r.now
		}
	})
}

// namesBytes is the size of one allocation for many subjects' names.
const namesBytes = 2 << 10

// clone copies a subject's name out of its batch.
func (hs *heads) clone(subject string) string {
	if hs.names.Len()+len(subject) > hs.names.Cap() {
		hs.names.Reset()
		hs.names.Grow(namesBytes)
	}
	hs.names.WriteString(subject)
	return hs.names.String()[hs.names.Len()-len(subject):]
}

// recall returns the present command's copy of a head, or nil if that would have to be read.
func (hs *heads) recall(subject string, key hashmap.Print) *head {
	switch {
	case hs == nil:
		return nil
	case !hs.firstTaken:
	case hs.first.print == key:
		return &hs.first
	case hs.others[key] != nil:
		return hs.others[key]
	}
	cached := hs.cached.Get(key)
	if cached == nil {
		return nil
	}
	h := hs.take(subject, key)
	h.tip = *cached
	h.Parse(cached.row.bytes[:cached.row.size])
	h.saved = h.listing()
	return h
}

// take returns memory for a head that the present command has not had yet. Only its names are set.
func (hs *heads) take(name string, key hashmap.Print) (h *head) {
	switch {
	case hs == nil:
		return newHead(name)
	case !hs.firstTaken:
		h, hs.firstTaken = &hs.first, true
	default:
		if hs.others == nil {
			hs.others = make(map[hashmap.Print]*head)
		}
		h = new(head)
		hs.others[key] = h
	}
	h.subject, h.print, h.hashed = hs.clone(name), key, subject.HashOf(name)
	return h
}

func (hs *heads) endCommand() {
	if hs.firstTaken = false; hs.others != nil {
		hs.others = nil
	}
}

// keep follows each change of a head's tip.
func (hs *heads) keep(h *head) {
	switch {
	case hs == nil:
	case h.row.fits():
		hs.cached.Set(h.print, h.tip)
	default:
		hs.cached.Evict(h.print)
	}
}
