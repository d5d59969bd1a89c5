package shard

import (
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// draftClaim asks for a chosen key when its commitment opens, and gives it up
// if the commitment is cancelled without ever having started, or because its one call was refused.
func (d *draft) draftClaim(index int, change *tesselv1.CommitmentChange, c *tesselv1.Commitment) {
	basis := change.GetSettle().GetBasis()
	refused := basis == tesselv1.Basis_REPORT && c.State == tesselv1.CommitmentState_CANCELLED && c.Repeats == 0 && c.EchoMs == 0
	switch key := c.Promise.GetKey(); {
	case key == "":
	case change.GetOpen() != nil:
		d.send(toKey, key, index, &pb.Parcel{Content: &pb.Parcel_Claim{Claim: c.Id}})
	case basis == tesselv1.Basis_UNSTARTED, refused && !d.firstRules:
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

func (m *Machine) decideClaims(q queue, parcels []*pb.Parcel) (verdicts []*tesselv1.KeyVerdict) {
	for _, parcel := range parcels {
		if id := parcel.GetClaim(); id != "" {
			verdicts = append(verdicts, m.claim(q.to, q.from, strings.Clone(id)))
		} else {
			m.unclaim(q.to, q.from, parcel.GetUnclaim())
		}
	}
	return verdicts
}

func ownerKey(key string) rowKey { return ownerTable.key().last(key) }

// deniedKey holds a claim that lost or was given up, so that a late repeat of
// it cannot take the key once that is free.
func deniedKey(key, subject, id string) rowKey { return deniedTable.of(key).text(subject).last(id) }

func (m *Machine) claim(key, subject, id string) *tesselv1.KeyVerdict {
	if denied := read[tesselv1.KeyVerdict](m.view, deniedKey(key, subject, id)); denied != nil {
		return denied
	}
	switch owner := read[tesselv1.KeyVerdict](m.view, ownerKey(key)); {
	case owner == nil:
		m.write(ownerKey(key), &tesselv1.KeyVerdict{HolderSubject: subject, HolderCommitment: id})
	case owner.HolderSubject != subject || owner.HolderCommitment != id:
		owner.Commitment = id
		m.write(deniedKey(key, subject, id), owner)
		return owner
	}
	return &tesselv1.KeyVerdict{Commitment: id, Granted: true}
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
