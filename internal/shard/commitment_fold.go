package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/commitment"
)

// lookUpCommitment is find for a query, which may read the journal.
func (v *view) lookUpCommitment(h *head, id string) *commitment.Record {
	row := v.commitments.find(h.subject, id)
	// A rejected step is listed without a look at the journal, so a faulty tractor's could have the id of one that is folded.
	if row != nil && !commitment.OfRejectedStep(row.Commitment) || !h.hasReached(id) {
		return row
	}
	at := commitment.OriginOf(id).Position
	f := folder{view: v, of: h, next: changeAt{position: at}, last: at, left: 1, only: id}
	if unread := f.fold(); unread != nil {
		must(unread)
	}
	if len(f.found) == 0 {
		return row
	}
	return f.found[0].record
}

// changeAt is a place among the changes to commitments in a journal.
type changeAt struct{ position, index uint64 }

// folder reads the folded commitments that a stretch of a journal opens.
type folder struct {
	*view
	of *head
	// It looks for up to left openings, from next through the position last. With only, it looks for that id.
	next changeAt
	last uint64
	left int
	only string

	// found is in order of opening. Those in unsettled have yet to meet their settlements.
	found     []folded
	unsettled map[string]*commitment.Record
	bytesRead int
	decoder   entryDecoder
}

type folded struct {
	opening changeAt
	record  *commitment.Record
}

// fold leaves in found only what is whole, and next where another may go on. It returns what stopped it early, if anything did.
func (f *folder) fold() *SealedError {
	f.unsettled = map[string]*commitment.Record{}
	only, reach := []byte(f.only), uint64(foldEntries)
	if f.history.near {
		reach = fewEntries
	}
	unread := stopsAtSealed(func() {
		var previous chain.Hash
		f.links(f.of, f.next.position-1, func(link Link) bool {
			// A busy subject has hundreds of entries between one opening and its settlement.
			if bytes.Contains(link.Entry, only) {
				f.check(previous, link)
				f.read(link)
			}
			previous = link.Hash
			return f.seeks(link.Position+1) || len(f.unsettled) > 0 && link.Position < f.last+reach
		})
	})
	for i, one := range f.found {
		if id := one.record.Commitment.Id; f.unsettled[id] != nil {
			f.found, f.next = f.found[:i], one.opening
			return cmp.Or(unread, &SealedError{Cause: fmt.Errorf("no settlement of %s follows soon on entry %d of %s", id, f.next.position, f.of.subject)})
		}
	}
	return unread
}

func (f *folder) seeks(position uint64) bool { return f.left > 0 && position <= f.last }

// check takes the first entry on trust, as checkedLinks does.
func (f *folder) check(previous chain.Hash, link Link) {
	if previous != (chain.Hash{}) && link.Hash != chain.Next(previous, link.Entry) {
		must(fmt.Errorf("%w, at entry %d of %s", ErrBrokenChain, link.Position, f.of.subject))
	}
}

func (f *folder) read(link Link) {
	f.bytesRead += len(link.Entry)
	borrowed, err := f.decoder.decode(link.Entry)
	if err != nil {
		damaged("entry %d of %q: %v", link.Position, f.of.subject, err)
	}
	var entry *tesselv1.Entry
	for i, change := range borrowed.Commitments {
		if change.GetOpen() != nil && f.seeks(link.Position) && uint64(i) >= f.next.index {
			f.meet(change.Id, changeAt{link.Position, uint64(i)})
		}
		record := f.unsettled[change.Id]
		if record == nil {
			continue
		}
		if entry == nil {
			entry = decode[tesselv1.Entry](link.Entry)
		}
		if change.GetOpen() != nil {
			record.OpenedUnixNs = entry.Time.AsTime().UnixNano()
		}
		if commitment.Apply(record, nil, f.of.subject, entry.Commitments[i], entry); !isUnsettled(record) {
			delete(f.unsettled, change.Id)
		}
	}
	if f.seeks(link.Position) {
		f.next = changeAt{position: link.Position + 1}
	}
}

// meet takes an opening, unless its commitment is lasting.
func (f *folder) meet(id string, at changeAt) {
	if f.only != "" && id != f.only {
		return
	}
	if row := f.commitments.lasting(f.of.subject, id); row != nil && !commitment.OfRejectedStep(row.Commitment) {
		return
	}
	record := &commitment.Record{Commitment: new(tesselv1.Commitment)}
	f.unsettled[strings.Clone(id)] = record
	f.found, f.next, f.left = append(f.found, folded{at, record}), changeAt{at.position, at.index + 1}, f.left-1
}
