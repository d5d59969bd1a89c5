package shard

import (
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/shard/flat"
)

// head is a subject's row and the end of its journal.
type head struct {
	tip
	subject string
	print   hashmap.Print
	// hashed stands for the subject in the running checksum, which a print cannot since it differs between processes.
	hashed subject.Hash
	// saved is its listing when it was last saved, so that only changes are written.
	saved listing
	flat.Subject
}

// newHead is for a reader that has no cache.
func newHead(name string) *head { return &head{subject: name, hashed: subject.HashOf(name)} }

// head returns a subject's head, which is at position 0 if it does not exist.
// A machine's is good until the end of the command.
func (v *view) head(subject string) *head { return v.headOf(subject, hashmap.OfString(subject)) }

func (v *view) headOf(subject string, key hashmap.Print) *head {
	h := v.heads.recall(subject, key)
	if h == nil {
		h = v.heads.take(subject, key)
		v.readHead(h)
	}
	return h
}

func (v *view) readHead(h *head) {
	row, _ := v.get(subjectTable.key().last(h.subject))
	h.Parse(row)
	if h.Epoch == 0 {
		h.position, h.hash = 0, chain.Origin(h.subject)
	} else {
		var err error
		h.position, h.hash, err = v.tables.Head(h.subject)
		must(err)
		if h.position == 0 {
			damaged("%q has an epoch but no journal", h.subject)
		}
	}
	h.row.set(row)
	h.saved = h.listing()
	v.heads.keep(h)
}

// subjectRow returns a head that is only for reading, and lacks the end of the journal.
func (v *view) subjectRow(subject string) *head {
	h := newHead(subject)
	if v.heads != nil {
		if cached := v.heads.cached.Get(hashmap.OfString(subject)); cached != nil {
			h.Parse(cached.row.bytes[:cached.row.size])
			return h
		}
	}
	row, _ := v.get(subjectTable.key().last(subject))
	h.Parse(row)
	return h
}

// pending reports whether the subject has work for a holder.
func (h *head) pending() bool { return h.InboxItems > 0 || h.UnsettledItems > 0 || h.AwaitsHost }

func (h *head) listing() listing { return listing{h.Run, h.pending()} }

// save stores a head's row and brings the indexes into line with it.
func (c *common) save(h *head) {
	c.heads.encoded = h.AppendTo(c.heads.encoded[:0])
	row, change := c.heads.encoded, relisting{h.saved, h.listing()}
	if c.follows(headsAreNotedByHash) {
		c.noteHashed(subjectTable, h.hashed, subject.Hash(xxhash.Sum64(row)))
	} else {
		c.noteRow(subjectTable.key().last(h.subject), row)
	}
	if h.row.size == 0 && len(row) > 0 {
		c.put(nameTable.key().last(h.subject), nil)
	}
	h.row.set(row)
	if c.defers() && h.row.fits() {
		unwritten, first := c.heads.cached.Change(h.print, h.subject, &h.tip)
		if unwritten.now = change.now; first {
			unwritten.written = change.written
		}
	} else {
		c.heads.keep(h)
		c.writeHead(h.subject, row, change)
	}
	moved := h.Run != h.saved.run
	if moved && h.saved.run != 0 {
		c.remove(heldTable.key().number(h.saved.run).last(h.subject))
	}
	if moved && h.Run != 0 {
		c.put(heldTable.key().number(h.Run).last(h.subject), nil)
	}
	h.saved = change.now
}

func (w *rowWriter) writeHead(subject string, row []byte, r relisting) {
	w.put(subjectTable.key().last(subject), row)
	w.relist(subject, r)
}

func (w *rowWriter) relist(subject string, r relisting) {
	switch {
	case r.now.pending && !r.written.pending:
		w.insert(pendingTable.key().last(subject), encodeNumber(r.now.run))
	case r.now.pending && r.now.run != r.written.run:
		w.put(pendingTable.key().last(subject), encodeNumber(r.now.run))
	case !r.now.pending && r.written.pending:
		w.remove(pendingTable.key().last(subject))
	}
}

// stir tells the caller of Apply that a subject needs its holder, or a new one.
func (c *common) stir(subject string) {
	if stirred := c.applied.Stirred; len(stirred) == 0 || stirred[len(stirred)-1] != subject {
		c.applied.Stirred = append(c.applied.Stirred, subject)
	}
}

// ErrPageEnds is how a Reader ends a page of a journal early. It has given at least one entry.
var ErrPageEnds = errors.New("the page has taken long enough")

// links visits a journal from after a position to its head.
func (v *view) links(h *head, after uint64, visit func(Link) bool) {
	if after >= h.position {
		return
	}
	v.checkKept(h, after)
	more := true
	err := v.tables.Links(h.subject, after, func(link Link) bool {
		if link.Position != after+1 {
			return false
		}
		after++
		more = visit(link) && after < h.position
		return more
	})
	if errors.Is(err, ErrPageEnds) {
		return
	}
	must(err)
	if more {
		damaged("%q lacks entry %d", h.subject, after+1)
	}
}

// hashAt returns the hash at a position that is not past the head, or zeros if a machine lacks it.
func (v *view) hashAt(h *head, position uint64) chain.Hash {
	switch position {
	case h.position:
		return h.hash
	case h.ExpiredThrough:
		return v.firstHash(h)
	}
	link, _ := v.linkAt(h, position, false)
	return link.Hash
}

// hasHash reports whether the journal reaches a position, and has this hash there.
func (v *view) hasHash(h *head, position uint64, hash []byte) bool {
	return position <= h.position && position >= h.ExpiredThrough && len(hash) == len(h.hash) && v.hashAt(h, position) == chain.Hash(hash)
}

func (h *head) rare() *pb.SubjectRow { return h.Rare() }
