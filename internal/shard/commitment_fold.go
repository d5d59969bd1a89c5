package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/inplace"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// lookUpCommitment is find for a query, which may read the journal.
func (v *view) lookUpCommitment(h *head, id string) *commitment.Record {
	row := v.commitments.find(h.subject, id)
	// A rejected step is listed without a look at the journal, so a faulty tractor's could have the id of one that is folded.
	if row != nil && !commitment.OfRejectedStep(row.Commitment) {
		return row
	}
	if v.commitments.mayBeShed(h.subject, id) != nil && checkCommitmentID(id) == nil {
		if card := v.card(h.subject, id); card != nil {
			return card
		}
	}
	if !h.hasReached(id) {
		return row
	}
	at := commitment.OriginOf(id).Position
	f := folder{view: v, of: h, next: changeAt{position: at}, last: at, left: 1, only: id}
	// A rejected step outlasts the entry that took its position.
	if unread := f.fold(); unread != nil && (row == nil || unread.Expired() == nil) {
		must(unread)
	}
	if len(f.found) == 0 {
		return row
	}
	return f.found[0].record
}

// changeAt is a place among the openings in a journal. Its index counts those of the same entry.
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
	// shed says which may have cards, or rows that came back.
	shed *pb.ShedRow

	// found is in order of opening. Those in unsettled have yet to meet their settlements.
	found     []folded
	unsettled map[string]*commitment.Record
	// So many of the first need no card, or have had it looked for.
	carded     int
	unreadCard *SealedError
	bytesRead  int
	decoder    inplace.Entry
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
		f.checkedLinks(f.of, f.next.position-1, nil, func(link Link) bool {
			// A busy subject has hundreds of entries between one opening and its settlement.
			if bytes.Contains(link.Entry, only) {
				f.read(link)
			}
			return f.seeks(link.Position+1) || len(f.unsettled) > 0 && link.Position < f.last+reach
		})
	})
	f.takeCards(func(*commitment.Record) bool { return true })
	for i, one := range f.found {
		if id := one.record.Commitment.Id; f.unsettled[id] != nil {
			f.found, f.next = f.found[:i], one.opening
			return f.whyUnsettled(id, unread)
		}
	}
	return unread
}

// whyUnsettled calls a settlement lost only if neither its entry nor its card may yet be read.
func (f *folder) whyUnsettled(id string, unread *SealedError) *SealedError {
	if unread != nil && !unread.isLost() {
		return unread
	}
	cause := fmt.Errorf("no settlement of %s follows soon on entry %d of %s", id, f.next.position, f.of.subject)
	if f.history.passesOverLost { // Its card's digests were left out.
		cause = ErrLost
	}
	return cmp.Or(f.unreadCard, unread, &SealedError{Cause: cause})
}

// A commitment that took over slowSpan may have its entries in many segments, so its card is the quicker way.
const slowSpan = time.Minute

// takeCards ends the search for the first settlements that are overdue, where a card can be read.
func (f *folder) takeCards(overdue func(*commitment.Record) bool) {
	for ; f.carded < len(f.found); f.carded++ {
		one := &f.found[f.carded]
		id := one.record.Commitment.Id
		if f.unsettled[id] == nil {
			continue
		}
		if one.opening.position > f.shed.GetOpenedAt() || !overdue(one.record) {
			return
		}
		unread := stopsAtSealed(func() {
			if card := f.card(f.of.subject, id); card != nil {
				one.record = card
				delete(f.unsettled, id)
			}
		})
		if unread != nil && (f.unreadCard == nil || !unread.isLost()) {
			f.unreadCard = unread
		}
	}
}

func (f *folder) seeks(position uint64) bool { return f.left > 0 && position <= f.last }

func (f *folder) read(link Link) {
	f.bytesRead += len(link.Entry)
	borrowed, err := f.decoder.Decode(link.Entry)
	if err != nil {
		damaged("entry %d of %q: %v", link.Position, f.of.subject, err)
	}
	var entry *tesselv1.Entry
	var openings uint64
	for i, change := range borrowed.Commitments {
		if change.GetOpen() != nil {
			if f.seeks(link.Position) && openings >= f.next.index {
				f.meet(change.Id, changeAt{link.Position, openings})
			}
			openings++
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
		if commitment.Apply(record, nil, f.of.subject, entry.Commitments[i], entry); !isUnsettled(record) && record.Commitment.HandlerFailures == 0 {
			delete(f.unsettled, change.Id)
		}
	}
	if f.seeks(link.Position) {
		f.next = changeAt{position: link.Position + 1}
	}
	f.takeCards(func(r *commitment.Record) bool {
		return link.Position > r.Commitment.OpenedAt+fewEntries && borrowed.Time.AsTime().Sub(time.Unix(0, r.OpenedUnixNs)) > slowSpan
	})
}

// meet takes an opening, unless the index of openings lists it.
func (f *folder) meet(id string, at changeAt) {
	if f.only != "" && id != f.only {
		return
	}
	// The index lists none between the first that it lacks and the last that is sought.
	var record *commitment.Record
	if len(f.found) == 0 || f.shed.GetContestable() && at.position <= f.shed.OpenedAt {
		record = f.commitments.lasting(f.of.subject, id)
	}
	switch {
	case record == nil || commitment.OfRejectedStep(record.Commitment):
		record = &commitment.Record{Commitment: new(tesselv1.Commitment)}
		f.unsettled[strings.Clone(id)] = record
	case !wasShed(record):
		return
	}
	f.found, f.next, f.left = append(f.found, folded{opening: at, record: record}), changeAt{at.position, at.index + 1}, f.left-1
}
