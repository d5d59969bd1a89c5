package shard

import (
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// keyRegistry has the chosen keys that belong to the shard: who holds each, and whose claims have lost.
//
// A key's shard learns late that a holder has given the key up, so its own row is no ground for a denial. It names the
// holder, and the claim comes again with the word of the holder's shard. If that has no unclaim in its outbox, and the
// row is still the same, then none had been saved. Only a holder's own unclaim ever frees a key, whoever brings it.
type keyRegistry struct {
	rowStore
	*applying
}

// decideClaims says how many parcels it has decided, and whose word the next one needs.
func (k *keyRegistry) decideClaims(q queue, front *pb.Parcels) (verdicts []*tesselv1.KeyVerdict, count int, contested *pb.KeyHolder) {
	holder := front.Holder.GetOf()
	if front.Holder.GetGaveUp() {
		k.unclaim(q.to, holder.Subject, holder.Commitment)
	}
	for i, parcel := range front.Parcels {
		if parcel.GetClaim() == "" {
			k.unclaim(q.to, q.from, parcel.GetUnclaim())
			continue
		}
		verdict, unasked := k.claim(q.to, q.from, strings.Clone(parcel.GetClaim()), holder)
		if unasked != nil {
			return verdicts, i, unasked
		}
		verdicts = append(verdicts, verdict)
	}
	return verdicts, len(front.Parcels), nil
}

func ownerKey(key string) rowKey { return ownerTable.key().last(key) }

// deniedKey holds a claim that lost or was given up, so that a late repeat of
// it cannot take the key once that is free.
func deniedKey(key, subject, id string) rowKey { return deniedTable.of(key).text(subject).last(id) }

// claim gives a verdict, or names the holder if that is not the one that was asked.
func (k *keyRegistry) claim(key, subject, id string, asked *pb.KeyHolder) (*tesselv1.KeyVerdict, *pb.KeyHolder) {
	if denied := readRow[tesselv1.KeyVerdict](k.rowReader, deniedKey(key, subject, id)); denied != nil {
		return denied, nil
	}
	switch owner := readRow[tesselv1.KeyVerdict](k.rowReader, ownerKey(key)); {
	case owner == nil:
		k.write(ownerKey(key), &tesselv1.KeyVerdict{HolderSubject: subject, HolderCommitment: id})
	case owner.HolderSubject == subject && owner.HolderCommitment == id:
	case k.follows(denialsAskTheHolder) && (owner.HolderSubject != asked.GetSubject() || owner.HolderCommitment != asked.GetCommitment()):
		return nil, &pb.KeyHolder{Key: strings.Clone(key), Subject: owner.HolderSubject, Commitment: owner.HolderCommitment, Own: owner.HolderSubject == subject}
	default:
		owner.Commitment = id
		k.write(deniedKey(key, subject, id), owner)
		return owner, nil
	}
	return &tesselv1.KeyVerdict{Commitment: id, Granted: true}, nil
}

func (k *keyRegistry) unclaim(key, subject, id string) {
	if _, denied := k.get(deniedKey(key, subject, id)); denied {
		return
	}
	k.write(deniedKey(key, subject, id), &tesselv1.KeyVerdict{Commitment: id})
	if owner := readRow[tesselv1.KeyVerdict](k.rowReader, ownerKey(key)); owner.GetHolderSubject() == subject && owner.HolderCommitment == id {
		k.remove(ownerKey(key))
	}
}
