package shard

import (
	"cmp"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// draftClaim asks for a chosen key when its commitment opens, and gives it up when that frees it.
func (d *draft) draftClaim(index int, change *tesselv1.CommitmentChange, c *tesselv1.Commitment) {
	switch key := c.Promise.GetKey(); {
	case key == "":
	case change.GetOpen() != nil:
		d.send(toKey, key, index, &pb.Parcel{Content: &pb.Parcel_Claim{Claim: c.Id}})
	case d.facts().FreesKey(c, change):
		d.send(toKey, key, index, &pb.Parcel{Content: &pb.Parcel_Unclaim{Unclaim: c.Id}})
	}
}

// commitGrant takes a claim off its queue if the step brought its grant, and recorded it. The claim is
// first there unless a Delivered has taken it, whose verdict the holder will find that it does not need.
func (m *Machine) commitGrant(d *draft) {
	e := d.commitments.find(d.granted)
	if d.granted == "" || e == nil || !e.before.GetCommitment().GetAwaitingKey() || e.after.Commitment.AwaitingKey {
		return
	}
	q := queue{d.head.subject, toKey, e.after.Commitment.Promise.Key}
	ends, found := m.get(q.key(queueTable))
	if !found {
		return
	}
	if taken, next := m.upTo(q, ends, span(ends).first()); taken[0].GetClaim() == d.granted {
		m.dropParcels(d.head, q, ends, taken, next)
	}
}

// A key's shard learns late that a holder has given the key up, so its own row is no ground for a denial. It names the
// holder, and the claim comes again with the word of the holder's shard. If that has no unclaim in its outbox, and the
// row is still the same, then none had been saved. Only a holder's own unclaim ever frees a key, whoever brings it.

// decideClaims says how many parcels it has decided, and whose word the next one needs.
func (m *Machine) decideClaims(q queue, front *pb.Parcels) (verdicts []*tesselv1.KeyVerdict, count int, contested *pb.KeyHolder) {
	holder := front.Holder.GetOf()
	if front.Holder.GetGaveUp() {
		m.unclaim(q.to, holder.Subject, holder.Commitment)
	}
	for i, parcel := range front.Parcels {
		if parcel.GetClaim() == "" {
			m.unclaim(q.to, q.from, parcel.GetUnclaim())
			continue
		}
		verdict, unasked := m.claim(q.to, q.from, strings.Clone(parcel.GetClaim()), holder)
		if unasked != nil {
			return verdicts, i, unasked
		}
		verdicts = append(verdicts, verdict)
	}
	return verdicts, len(front.Parcels), nil
}

func checkHolder(holder *pb.KeyHolder) *tesselv1.Refusal {
	return cmp.Or(checkID("the key", holder.GetKey()), checkSubject(holder.GetSubject()), checkCommitmentID(holder.GetCommitment()))
}

// holderWord has no answer for a subject that is replacing its own commitment, until it is known whether the cancel frees the key.
func (v *view) holderWord(h *head, holder *pb.KeyHolder) *pb.Answer {
	if refused := checkHolder(holder); refused != nil {
		return Refused(refused)
	}
	word, q := &pb.HolderWord{Of: holder}, queue{h.subject, toKey, holder.Key}
	if row := v.commitment(h.subject, holder.Commitment); isUnsettled(row) {
		if c := commitment.Shown(row); holder.Own && c.CancelRequested && c.State == tesselv1.CommitmentState_OPEN && c.EchoMs == 0 {
			return Refused(refusal.New(refusal.Unavailable, "the key's holder, commitment %s of %s, is being cancelled", c.Id, h.subject))
		}
	} else if ends, found := v.get(q.key(queueTable)); found {
		v.parcels(q, ends, func(parcel *pb.Parcel) bool {
			word.GaveUp = parcel.GetUnclaim() == holder.Commitment
			return !word.GaveUp
		})
	}
	return &pb.Answer{Answer: &pb.Answer_Holder{Holder: word}}
}

// DeliverHere delivers parcels where one machine has every subject and key. It returns nil if they must wait.
func DeliverHere(front *pb.Parcels, apply func(*pb.Command) *pb.Result, ask func(*pb.Query) *pb.Answer) *pb.Delivered {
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

func ownerKey(key string) rowKey { return ownerTable.key().last(key) }

// deniedKey holds a claim that lost or was given up, so that a late repeat of
// it cannot take the key once that is free.
func deniedKey(key, subject, id string) rowKey { return deniedTable.of(key).text(subject).last(id) }

// claim gives a verdict, or names the holder if that is not the one that was asked.
func (m *Machine) claim(key, subject, id string, asked *pb.KeyHolder) (*tesselv1.KeyVerdict, *pb.KeyHolder) {
	if denied := read[tesselv1.KeyVerdict](m.view, deniedKey(key, subject, id)); denied != nil {
		return denied, nil
	}
	switch owner := read[tesselv1.KeyVerdict](m.view, ownerKey(key)); {
	case owner == nil:
		m.write(ownerKey(key), &tesselv1.KeyVerdict{HolderSubject: subject, HolderCommitment: id})
	case owner.HolderSubject == subject && owner.HolderCommitment == id:
	case m.format >= 4 && (owner.HolderSubject != asked.GetSubject() || owner.HolderCommitment != asked.GetCommitment()):
		return nil, &pb.KeyHolder{Key: strings.Clone(key), Subject: owner.HolderSubject, Commitment: owner.HolderCommitment, Own: owner.HolderSubject == subject}
	default:
		owner.Commitment = id
		m.write(deniedKey(key, subject, id), owner)
		return owner, nil
	}
	return &tesselv1.KeyVerdict{Commitment: id, Granted: true}, nil
}

func (m *Machine) unclaim(key, subject, id string) {
	if _, denied := m.get(deniedKey(key, subject, id)); denied {
		return
	}
	m.write(deniedKey(key, subject, id), &tesselv1.KeyVerdict{Commitment: id})
	if owner := read[tesselv1.KeyVerdict](m.view, ownerKey(key)); owner.GetHolderSubject() == subject && owner.HolderCommitment == id {
		m.remove(ownerKey(key))
	}
}
