package shard

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A retired subject has no holder and no inbox, so its shard sees to all that comes for it. It refuses
// requests, turns questions and replies back, parks other messages with no try to come, and notes evidence against a settlement in the commitment's row.

// A reader of a state may be left to replay shortJournal entries, unless a snapshot has over smallStateBytes, which an app copies at each event.
const shortJournal, smallStateBytes = 1000, 4 << 10

// KeepsRetiredReadable is the first format in which a large state keeps its snapshots, and a retired subject has trials.
const KeepsRetiredReadable = 6

// Retired is how a retired subject refuses.
func Retired(subject string) *tesselv1.Refusal {
	return refusal.New(refusal.Retired, "%s has retired", subject)
}

// checkAlive refuses what only a holder could carry out.
func (h *head) checkAlive() *tesselv1.Refusal {
	if h.Retired {
		return Retired(h.subject)
	}
	return nil
}

// bury follows a last entry. The tombstone keeps what readers, late messages and the subject's own outbox need.
func (m *Machine) bury(h *head, last *tesselv1.Entry) {
	m.closeInbox(h)
	m.clearDue(h.subject)
	large := func(position uint64) bool {
		row, _ := m.get(snapshotKey(h.subject, position))
		return len(row) > smallStateBytes
	}
	if h.position <= shortJournal && (!m.follows(retiredStatesStayReadable) || !slices.ContainsFunc(h.rare().Snapshots, large)) {
		for _, position := range h.rare().Snapshots {
			m.remove(snapshotKey(h.subject, position))
		}
		h.rare().Snapshots, h.rare().ExactSnapshot = nil, nil
	}
	for _, t := range m.trials(h.subject) {
		m.endTrial(t)
	}
	for _, key := range []rowKey{formsTable.key().last(h.subject), decisionKey(h.subject)} {
		if _, found := m.get(key); found {
			m.remove(key)
		}
	}
	m.recovery.stopAwaiting(h.subject, 0)
	h.Retired, h.Retiring, h.Epoch, h.Run, h.rare().Ouster, h.rare().Barriers = true, false, last.Epoch, 0, nil, nil
	h.rare().PinnedTo, h.rare().LastPin, h.rare().PinEpoch, h.AwaitsHost = "", "", 0, false
}

// closeInbox treats what waits as if it had come later. Any other item is about a timer, a move or a commitment that is over.
func (m *Machine) closeInbox(h *head) {
	for _, item := range m.inbox(h, 0, page{items: unbounded, bytes: unbounded}).Items {
		m.inboxes.dequeue(h, item)
		switch {
		case item.ParkedId == 0 && m.outboxes.turnBack(h, item):
		case item.GetMessage() != nil && item.ParkedId == 0 && m.dropsLate(h):
		case item.GetMessage() != nil, item.GetRequest() != nil:
			item.Discard = nil // No entry can record that now.
			m.parking.strand(h, m.parking.parkedRow(h, item))
		case item.Needs() != "":
			m.commitments.takeLateNote(m.commitments.named(h.subject, item.Needs()), item)
		}
	}
	if h.ParkedItems == 0 {
		return
	}
	for _, row := range rowsUnder[tesselv1.Parked](m.view, parkedTable.of(h.subject)) {
		if m.parking.strand(h, row); m.outboxes.turnBack(h, row.Item) {
			m.parking.removeParked(h, SenderOf(row.Item), row)
		}
	}
}

// strand stores a retired subject's parked item.
func (pk *parkingStore) strand(h *head, row *tesselv1.Parked) {
	row.Item.Discard, row.InboxSequence = nil, 0
	row.Failure, row.Since = Retired(h.subject), cmp.Or(row.Since, timestamppb.New(time.UnixMilli(pk.reachedUnixMS)))
	sender := SenderOf(row.Item)
	pk.retries.clear(retry{parkedAlarm, h.subject, string(sender)})
	pk.writeParked(h, sender, row)
}

// discardStranded takes no step, since the journal has ended.
func (pk *parkingStore) discardStranded(h *head, u *pb.Unpark) *tesselv1.Refusal {
	if u.Discard == nil || u.IfRefusable {
		return Retired(h.subject)
	}
	row := pk.parkedByID(h, u.Id)
	if row == nil {
		return noSuchItem(h, u.Id)
	}
	pk.removeParked(h, SenderOf(row.Item), row)
	pk.recordDiscard(h, row, u.Discard)
	if id := row.Item.GetRequest().GetId(); id != nil && pk.follows(strandedRequestsAreKept) {
		pk.put(discardedKey(h.subject, id), nil)
	}
	pk.save(h)
	return nil
}

func discardedKey(subject string, id *tesselv1.RequestID) rowKey {
	return discardedTable.of(subject).number(id.Sequence).last(id.Name)
}

// takeLateNote does what a holder would with an item about a settled commitment.
func (s *commitmentStore) takeLateNote(row *commitment.Record, item *tesselv1.InboxItem) {
	var change *commitment.Change
	if report := item.GetReport(); report != nil {
		change = commitment.OnReport(row.Commitment, report, shardAsHolder{s.format})
	}
	if change != nil {
		earlier := row.Commitment.Contradiction
		commitment.Apply(row, nil, row.Commitment.Subject, change, new(tesselv1.Entry))
		s.amend(row)
		s.listContradiction(earlier, row.Commitment)
	}
}

var shardAsHost = &tesselv1.Host{Name: "shard"}

type shardAsHolder struct{ format uint32 }

func (s shardAsHolder) Format() uint32                           { return s.format }
func (shardAsHolder) Self() *tesselv1.Host                       { return shardAsHost }
func (shardAsHolder) MayHaveClosedKey(*tesselv1.Commitment) bool { return false }
