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
	// row is what each new holder's is encoded from.
	row tesselv1.KeyVerdict
}

// decideClaims says how many parcels it has decided, and whose word the next one needs.
func (k *keyRegistry) decideClaims(q queue, front *pb.Parcels) (verdicts []*tesselv1.KeyVerdict, count int, contested *pb.KeyHolder) {
	holder := front.Holder.GetOf()
	if front.Holder.GetGaveUp() && (!k.follows(onlyHoldersGiveUp) || k.holds(q.to, holder.Subject, holder.Commitment)) {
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

// BatchesClaims reports whether a shard that follows these rules takes pb.Claims.
func BatchesClaims(rules uint32) bool { return claimsAreBatched.isIn(rules) }

// grantFree grants the claims that need nobody's word.
func (k *keyRegistry) grantFree(c *pb.Claims) *pb.Result {
	if !k.follows(claimsAreBatched) {
		return refuse(errUnknownCommand)
	}
	if len(c.Subjects) != len(c.Keys) || len(c.Commitments) != len(c.Keys) {
		return refuse(invalid("each claim needs a key, a subject and a commitment"))
	}
	for i, key := range c.Keys {
		if refused := checkClaim(key, c.Subjects[i], c.Commitments[i]); refused != nil {
			return refuse(refused)
		}
		k.out.Expect(k.lendKey(keyRoom().denied(key, c.Subjects[i], c.Commitments[i])))
		k.out.Expect(k.lendKey(keyRoom().owner(key)))
	}
	granted := make([]bool, len(c.Keys))
	for i, key := range c.Keys {
		denied, rival := k.take(key, c.Subjects[i], c.Commitments[i])
		granted[i] = denied == nil && rival == nil
	}
	return &pb.Result{Granted: granted}
}

func (k rowKey) owner(key string) rowKey { return k.tag(byte(ownerTable)).last(key) }

// denied holds a claim that lost or was given up, so that a late repeat of
// it cannot take the key once that is free.
func (k rowKey) denied(key, subject, id string) rowKey {
	return k.tag(byte(deniedTable)).text(key).text(subject).last(id)
}

// take gives a claim its key, unless it was denied before or a rival has that.
func (k *keyRegistry) take(key, subject, id string) (denied, rival *tesselv1.KeyVerdict) {
	if denied := readRow[tesselv1.KeyVerdict](k.rowReader, keyRoom().denied(key, subject, id)); denied != nil {
		return denied, nil
	}
	switch owner := readRow[tesselv1.KeyVerdict](k.rowReader, keyRoom().owner(key)); {
	case owner == nil:
		k.row.HolderSubject, k.row.HolderCommitment = subject, id
		k.write(keyRoom().owner(key), &k.row)
		k.row.HolderSubject, k.row.HolderCommitment = "", ""
	case owner.HolderSubject != subject || owner.HolderCommitment != id:
		return nil, owner
	}
	return nil, nil
}

// claim gives a verdict, or names the holder if that is not the one that was asked.
func (k *keyRegistry) claim(key, subject, id string, asked *pb.KeyHolder) (*tesselv1.KeyVerdict, *pb.KeyHolder) {
	switch denied, rival := k.take(key, subject, id); {
	case denied != nil:
		return denied, nil
	case rival == nil:
		return &tesselv1.KeyVerdict{Commitment: id, Granted: true}, nil
	case k.follows(denialsAskTheHolder) && (rival.HolderSubject != asked.GetSubject() || rival.HolderCommitment != asked.GetCommitment()):
		return nil, &pb.KeyHolder{Key: strings.Clone(key), Subject: rival.HolderSubject, Commitment: rival.HolderCommitment, Own: rival.HolderSubject == subject}
	default:
		rival.Commitment = id
		k.write(keyRoom().denied(key, subject, id), rival)
		return rival, nil
	}
}

func (k *keyRegistry) unclaim(key, subject, id string) {
	if _, denied := k.get(keyRoom().denied(key, subject, id)); denied {
		return
	}
	k.write(keyRoom().denied(key, subject, id), &tesselv1.KeyVerdict{Commitment: id})
	if k.holds(key, subject, id) {
		k.remove(keyRoom().owner(key))
	}
}

func (k *keyRegistry) holds(key, subject, id string) bool {
	owner := readRow[tesselv1.KeyVerdict](k.rowReader, keyRoom().owner(key))
	return owner.GetHolderSubject() == subject && owner.HolderCommitment == id
}
