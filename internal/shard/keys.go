package shard

import (
	"cmp"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

type claimParts struct {
	outboxItem pb.OutboxItem
	content    pb.OutboxItem_Claim
}

// draftClaim asks for a chosen key when its commitment opens, and gives it up when that frees it.
func (s *commitmentStore) draftClaim(d *draft, index int, change *tesselv1.CommitmentChange, c *tesselv1.Commitment) {
	switch key := c.Promise.GetKey(); {
	case key == "":
	case change.GetOpen() != nil:
		p := d.claims.take()
		p.content.Claim, p.outboxItem.Content = c.Id, &p.content
		d.send(toKey, key, index, &p.outboxItem)
	case d.facts().FreesKey(c, change) && !s.heldForReport(d.head, c):
		d.send(toKey, key, index, &pb.OutboxItem{Content: &pb.OutboxItem_Unclaim{Unclaim: c.Id}})
	}
}

// commitGrant takes a claim off its queue if the step brought its grant, and recorded it. The claim is
// first there unless a Delivered has taken it, whose verdict the holder will find that it does not need.
func (ob *outboxStore) commitGrant(d *draft) {
	e := d.commitments.find(d.granted)
	if d.granted == "" || e == nil || !e.before.GetCommitment().GetAwaitingKey() || e.after.Commitment.AwaitingKey {
		return
	}
	q := queue{d.head.subject, toKey, e.after.Commitment.Promise.Key}
	if c, found := ob.claims.take(d.head, q, d.granted); found {
		ob.count(d.head, q, c.outboxItemIn(d.claims.take()), -1)
		return
	}
	ends := ob.ends(d.head, q)
	if ends == nil {
		return
	}
	if taken, next := ob.upTo(q, ends, ends.first()); taken[0].GetClaim() == d.granted {
		ob.dropOutboxItems(d.head, q, ends, taken, next)
	}
}

// checkKeyIsDecided puts off a ruling on an early release until its holder has the verdict on its key.
// Until then, what an operator finds under that key may be a rival's work.
func (ob *outboxStore) checkKeyIsDecided(h *head, c *tesselv1.Commitment) *tesselv1.Refusal {
	if !commitment.ReleasedEarly(c) || c.EchoMs > 0 {
		return nil
	}
	waits, q := false, queue{h.subject, toKey, c.Promise.Key}
	if ends := ob.ends(h, q); ends != nil {
		ob.outboxItems(q, ends, func(outboxItem *pb.OutboxItem) bool {
			waits = outboxItem.GetClaim() == c.Id
			return !waits
		})
	}
	ob.inboxRows(h, 0, func(_, value []byte) bool {
		waits = waits || decode[tesselv1.InboxItem](value).GetVerdict().GetCommitment() == c.Id
		return !waits
	})
	if !waits {
		return nil
	}
	return refusal.New(refusal.Unavailable, "commitment %s has yet to hear whether it has its key, which may end its doubt; look at it again", c.Id)
}

func checkHolder(holder *pb.KeyHolder) *tesselv1.Refusal {
	return checkClaim(holder.GetKey(), holder.GetSubject(), holder.GetCommitment())
}

func checkClaim(key, subject, id string) *tesselv1.Refusal {
	return cmp.Or(checkID("the key", key), checkSubject(subject), checkCommitmentID(id))
}

// holderWord has no answer for a subject that is replacing its own commitment, until it is known whether the cancel frees the key.
func (v *view) holderWord(h *head, holder *pb.KeyHolder) *pb.Answer {
	if refused := checkHolder(holder); refused != nil {
		return Refused(refused)
	}
	word, q := &pb.HolderWord{Of: holder}, queue{h.subject, toKey, holder.Key}
	if row := v.commitments.find(h.subject, holder.Commitment); isUnsettled(row) {
		if c := commitment.Shown(row); holder.Own && (commitment.Open &^ commitment.Accepted).Has(c) && c.EchoMs == 0 && v.cancelMayReach(h, c) {
			return Refused(refusal.New(refusal.Unavailable, "the key's holder, commitment %s of %s, is being cancelled", c.Id, h.subject))
		}
	} else if ends, found := v.get(q.key(queueTable)); found {
		v.outboxItems(q, ends, func(outboxItem *pb.OutboxItem) bool {
			word.GaveUp = outboxItem.GetUnclaim() == holder.Commitment
			return !word.GaveUp
		})
	}
	return &pb.Answer{Answer: &pb.Answer_Holder{Holder: word}}
}

// cancelMayReach reports whether a cancel was asked of a commitment, or of any that it awaits. That moves down a chain by one link a step.
func (v *view) cancelMayReach(h *head, c *tesselv1.Commitment) bool {
	for ; c != nil; c = v.commitments.find(h.subject, c.Promise.After).GetCommitment() {
		if c.CancelRequested || v.waiting(h, aboutCancel(c.Id)) != nil {
			return true
		}
		if !commitment.AwaitsPrior(c) {
			break
		}
	}
	return false
}

// DeliverHere delivers outbox items where one machine has every subject and key. It returns nil if they must wait.
func DeliverHere(front *pb.OutboxItems, apply func(*pb.Command) *pb.Result, ask func(*pb.Query) *pb.Answer) *pb.Delivered {
	result := apply(&pb.Command{Command: &pb.Command_Deliver{Deliver: front}})
	if result.GetContested() == nil {
		return result.GetDelivered()
	}
	front = front.CloneVT()
	if front.Holder = ask(&pb.Query{Query: &pb.Query_Holder{Holder: result.Contested}}).GetHolder(); front.Holder == nil {
		return nil
	}
	return apply(&pb.Command{Command: &pb.Command_Deliver{Deliver: front}}).GetDelivered()
}
