package shard

import (
	"strconv"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A tractor runs requests that the shard hears of only later. So what the shard knows of a request that is merely queued
// is not final: a retry on board, or other content under its id, may have been decided already.

// mayRunOnBoard reports whether a tractor holds a subject, or may be about to.
func (v *view) mayRunOnBoard(h *head) bool {
	now := v.authority(h)
	return now.Holder.GetHost().IsTractor() || now.Holder == nil && now.PinnedTo != "" || v.waiting(h, aboutMove()) != nil
}

// Conflict refuses a request whose id is known with other content, and otherwise returns nil.
func Conflict(known *pb.Outcome, name string, digest uint64) *tesselv1.Refusal {
	switch {
	case known.Digest == digest:
		return nil
	case known.Undecided:
		return refusal.New(refusal.Unknown, "request id %q was used for another request too, and which of them stands is not known until the subject's tractor has synced", name)
	}
	return refusal.New(refusal.IDConflict, "request id %q was used for another request", name)
}

// IsFailure reports whether a refusal is of a sort that parks a queued request, which later code may yet handle. It may be nil.
func IsFailure(refused *tesselv1.Refusal) bool {
	switch refusal.Code(refused.GetCode()) {
	case refusal.HandlerFailed, refusal.HandlerHung, refusal.UnknownCommand, refusal.Invalid, refusal.TooLarge:
		return true
	default:
		return false
	}
}

// sparesCopy reports whether a step is a failure on board that must not use up a request which was accepted.
// A tractor before version 4 would clear the copy all the same, and take its failure for final.
func (rq *requestStore) sparesCopy(d *draft) bool {
	handled := d.entry.Request
	return rq.follows(failuresOnBoardSpareCopies) && d.byTractor && d.taken == nil && IsFailure(handled.Refusal) && d.request.row.GetDigest() == handled.Digest &&
		rq.live[d.entry.Run].GetHost().GetVersion() >= 4 && rq.queuedItem(d.head, handled.Id, d.request.parked) != nil
}

// wasSpared tells that of a saved entry, by the rows alone, so that a repeated upload is told too.
func (rq *requestStore) wasSpared(h *head, entry *tesselv1.Entry) bool {
	return rq.follows(failuresOnBoardSpareCopies) && entry.Takes == 0 && entry.Request.GetId() != nil && !rq.decides(h, entry)
}

// tookID reports whether a saved entry has the id of other content that was queued.
func (v *view) tookID(h *head, entry *tesselv1.Entry) bool {
	if entry.Request.GetId().GetName() == "" {
		return false
	}
	row := v.remember(h, entry.Request.Id).row
	return row.GetContested() && row.Position == entry.Position
}

// KeyOfID stands for a request id in pb.Base.Reserved.
func KeyOfID(name string, sequence uint64) uint64 {
	return chain.Digest(name, strconv.FormatUint(sequence, 10), nil)
}

// reserved is for pb.Base. While no tractor had the subject, other content under these ids may have been refused for good.
func (v *view) reserved(h *head) map[uint64]uint64 {
	digests := map[uint64]uint64{}
	add := func(item *tesselv1.InboxItem) bool {
		if queued := item.GetRequest(); queued != nil && item.AnsweredAt == 0 {
			digests[KeyOfID(queued.Id.Name, queued.Id.Sequence)] = digestOf(h.subject, queued)
		}
		return true
	}
	if h.MailItems > 0 {
		v.scan(inboxKey(h.subject, h.InboxFloor+1), inboxTable.of(h.subject).end(), func(_, value []byte) bool { return add(decode[tesselv1.InboxItem](value)) })
	}
	if h.ParkedItems > 0 {
		v.scanUnder(parkedTable.of(h.subject), func(_, value []byte) bool { return add(decode[tesselv1.Parked](value).Item) })
	}
	return digests
}
