package shard

import (
	"strings"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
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
	cached deferring[tip, relisting]
	out    *rowWriter
	// A command has one copy of each head. Most need only the first, whose memory is reused.
	first    head
	firstRow pb.SubjectRow
	others   map[string]*head
	names    strings.Builder
}

func newHeads(out *rowWriter) *heads {
	hs := &heads{out: out}
	hs.cached.write = func(subject string, t *tip, r *relisting) { out.writeHead(subject, t.row.bytes[:t.row.size], *r) }
	return hs
}

func (hs *heads) unwritten() bool { return hs.cached.unwritten() }

func (hs *heads) writeBack(scope Scope) {
	hs.cached.writeNamed(scope.All, scope.Subject)
	if !scope.Pending {
		return
	}
	for i := range hs.cached.changes {
		if c := &hs.cached.changes[i]; c.rest.written != c.rest.now && c.key != (hashmap.Print{}) {
			hs.out.relist(hs.cached.lendText(c.name), c.rest)
			c.rest.written = c.rest.now
		}
	}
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

// take returns the present command's copy of a head, which is empty if it is fresh.
func (hs *heads) take(subject string, key hashmap.Print) (h *head, fresh bool) {
	switch {
	case hs == nil:
		return &head{SubjectRow: new(pb.SubjectRow), subject: subject}, true
	case hs.first.SubjectRow == nil:
		hs.firstRow = pb.SubjectRow{}
		h = &hs.first
		*h = head{}
		h.SubjectRow, h.subject = &hs.firstRow, hs.clone(subject)
	case hs.first.subject == subject:
		return &hs.first, false
	case hs.others[subject] != nil:
		return hs.others[subject], false
	default:
		if hs.others == nil {
			hs.others = make(map[string]*head)
		}
		h = &head{SubjectRow: new(pb.SubjectRow), subject: hs.clone(subject)}
		hs.others[h.subject] = h
	}
	h.print = key
	return h, true
}

func (hs *heads) endCommand() { hs.first.SubjectRow, hs.others = nil, nil }

// exists reports whether a subject is known to have a journal.
func (hs *heads) exists(key hashmap.Print) bool {
	cached := hs.cached.get(key)
	return cached != nil && cached.position > 0
}

// recall fills in a fresh head, if it is cached.
func (hs *heads) recall(h *head) bool {
	if hs == nil {
		return false
	}
	cached := hs.cached.get(h.print)
	if cached != nil {
		h.tip = *cached
		h.decode(h.row.bytes[:h.row.size])
	}
	return cached != nil
}

// keep follows each change of a head's tip.
func (hs *heads) keep(h *head) {
	switch {
	case hs == nil:
	case h.row.fits():
		hs.cached.set(h.print, h.tip)
	default:
		hs.cached.evict(h.print)
	}
}
