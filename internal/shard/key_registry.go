package shard

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// keyRegistry has the chosen keys that belong to the shard: who holds each, and whose claims have lost.
//
// A key's shard learns late that a holder has given the key up, so its own row is no ground for a denial. It names the
// holder, and the claim comes again with the word of the holder's shard. If that has no unclaim in its outbox, and the
// row is still the same, then none had been saved. Only a holder's own unclaim ever frees a key, whoever brings it.
type keyRegistry struct {
	keyRows
	*applying
	view *view
	// row is what each new holder's is encoded from.
	row tesselv1.KeyVerdict
}

// canDecide requires every row that decideClaims may read.
func (k *keyRegistry) canDecide(q queue, front *pb.OutboxItems) bool {
	can := k.require(keyRoom().owner(q.to))
	if holder := front.Holder.GetOf(); front.Holder.GetGaveUp() {
		can = k.require(keyRoom().denied(q.to, holder.Subject, holder.Commitment)) && can
	}
	for _, outboxItem := range front.OutboxItems {
		can = k.require(keyRoom().denied(q.to, q.from, cmp.Or(outboxItem.GetClaim(), outboxItem.GetUnclaim()))) && can
	}
	return can
}

// decideClaims says how many outbox items it has decided, and whose word the next one needs.
func (k *keyRegistry) decideClaims(q queue, front *pb.OutboxItems) (verdicts []*tesselv1.KeyVerdict, count int, contested *pb.KeyHolder) {
	holder := front.Holder.GetOf()
	if front.Holder.GetGaveUp() && (!k.follows(onlyHoldersGiveUp) || k.holds(q.to, holder.Subject, holder.Commitment)) {
		k.unclaim(q.to, holder.Subject, holder.Commitment)
	}
	for i, outboxItem := range front.OutboxItems {
		if outboxItem.GetClaim() == "" {
			k.unclaim(q.to, q.from, outboxItem.GetUnclaim())
			continue
		}
		verdict, unasked := k.claim(q.to, q.from, strings.Clone(outboxItem.GetClaim()), outboxItem.Era, holder)
		if unasked != nil {
			return verdicts, i, unasked
		}
		verdicts = append(verdicts, verdict)
	}
	return verdicts, len(front.OutboxItems), nil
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
		k.expect(key, c.Subjects[i], c.Commitments[i])
	}
	finding := k.history.finding()
	if finding == nil && k.history.keys.Sealed > 0 {
		k.applied.Lacking = true
		return &pb.Result{Verdict: pb.Verdict_REFUSED, LacksFinding: true}
	}
	granted := make([]bool, len(c.Keys))
	for i, key := range c.Keys {
		if _, unknown := slices.BinarySearch(finding.GetExcept(), uint32(i)); unknown {
			continue
		}
		denied, rival, first := k.take(key, c.Subjects[i], c.Commitments[i])
		granted[i] = first || denied == nil && rival == nil && !k.follows(firstGrantsAreKnown)
	}
	return &pb.Result{Granted: granted, FirstGrants: k.knowsAllGrants(k.view.restoration().GetEpochFloor())} // A batch has only claims whose steps were just saved.
}

// knowsAllGrants reports whether the rows prove that a claim which was made in an era has had no grant before.
// A restore lost no grant of a later claim. But no claim says whether it came after an abandonment, or after files of keys were written off.
func (k *keyRegistry) knowsAllGrants(era uint64) bool {
	loss := k.view.loss()
	if !k.follows(firstGrantsAreKnown) || loss == nil {
		return k.follows(firstGrantsAreKnown)
	}
	lostKeys := slices.ContainsFunc(loss.WrittenOff, func(lost *tesselv1.LostFiles) bool { return lost.GetKeysFile() != "" })
	return era != 0 && era == k.view.restoration().GetEpochFloor() && !loss.Open && !lostKeys && k.forcings == 0 && k.view.abandonment() == nil
}

// finding returns that of the command which is being applied, unless a seal has made it void.
func (h *history) finding() *pb.Finding {
	for _, f := range h.findings {
		if int(f.Command) == h.command && f.CutId == h.keys.SealedID {
			return f
		}
	}
	return nil
}

// IsClaims reports whether an encoded command is pb.Claims.
func IsClaims(command []byte) bool {
	first, _, _ := protowire.ConsumeTag(command)
	return first == claimsField
}

// Sieve tells which of some rows are in no sealed generation. It hears of all before it is asked about any, so that their misses of the cache overlap.
type Sieve interface {
	// Expect keeps no key.
	Expect(key []byte)
	// Absent takes the place of a row among those, and must be true only if it is in none.
	Absent(i int) bool
}

// finderRoom is the memory of one call of Find.
type finderRoom struct {
	claims  claimsRoom
	command pb.Command
	key     rowKey
}

var spareFinderRooms = sync.Pool{New: func() any { return new(finderRoom) }}

// Find lists the claims of such a command that have a row which may be sealed.
func Find(command []byte, sieve Sieve) (except []uint32) {
	room := spareFinderRooms.Get().(*finderRoom)
	defer spareFinderRooms.Put(room)
	defer room.claims.empty()
	room.command = pb.Command{Command: room.claims.empty()}
	_ = room.command.UnmarshalVTUnsafe(command) // The machine refuses what is malformed.
	c := room.command.GetClaims()
	count := min(len(c.GetKeys()), len(c.GetSubjects()), len(c.GetCommitments()))
	for i := range count {
		room.key = room.key[:0].owner(c.Keys[i])
		sieve.Expect(room.key)
		room.key = room.key[:0].denied(c.Keys[i], c.Subjects[i], c.Commitments[i])
		sieve.Expect(room.key)
	}
	for i := range count {
		if !sieve.Absent(2*i) || !sieve.Absent(2*i+1) {
			except = append(except, uint32(i))
		}
	}
	return except
}

func (k rowKey) owner(key string) rowKey { return k.tag(byte(ownerTable)).last(key) }

// denied holds a claim that lost or was given up, so that a late repeat of
// it cannot take the key once that is free.
func (k rowKey) denied(key, subject, id string) rowKey {
	return k.tag(byte(deniedTable)).text(key).text(subject).last(id)
}

// take gives a claim its key, unless it was denied before or a rival has that. first says that the key was free.
func (k *keyRegistry) take(key, subject, id string) (denied, rival *tesselv1.KeyVerdict, first bool) {
	if denied := k.read(keyRoom().denied(key, subject, id)); denied != nil {
		return denied, nil, false
	}
	switch owner := k.read(keyRoom().owner(key)); {
	case owner == nil:
		k.row.HolderSubject, k.row.HolderCommitment = subject, id
		k.write(keyRoom().owner(key), &k.row)
		k.row.HolderSubject, k.row.HolderCommitment = "", ""
		return nil, nil, true
	case owner.HolderSubject != subject || owner.HolderCommitment != id:
		return nil, owner, false
	}
	return nil, nil, false
}

// claim gives a verdict, or names the holder if that is not the one that was asked.
func (k *keyRegistry) claim(key, subject, id string, era uint64, asked *pb.KeyHolder) (*tesselv1.KeyVerdict, *pb.KeyHolder) {
	switch denied, rival, first := k.take(key, subject, id); {
	case denied != nil:
		// A row with no holder is that of an unclaim or an import, which may have followed a grant.
		denied.Unstarted = denied.HolderSubject != "" && k.knowsAllGrants(era)
		return denied, nil
	case rival == nil:
		return &tesselv1.KeyVerdict{Commitment: id, Granted: true, Unstarted: first && k.knowsAllGrants(era)}, nil
	case k.follows(denialsAskTheHolder) && (rival.HolderSubject != asked.GetSubject() || rival.HolderCommitment != asked.GetCommitment()):
		return nil, &pb.KeyHolder{Key: strings.Clone(key), Subject: rival.HolderSubject, Commitment: rival.HolderCommitment, Own: rival.HolderSubject == subject}
	default:
		rival.Commitment = id
		k.write(keyRoom().denied(key, subject, id), rival)
		rival.Unstarted = k.knowsAllGrants(era)
		return rival, nil
	}
}

func (k *keyRegistry) unclaim(key, subject, id string) {
	if k.read(keyRoom().denied(key, subject, id)) != nil {
		return
	}
	k.write(keyRoom().denied(key, subject, id), &tesselv1.KeyVerdict{Commitment: id})
	if k.holds(key, subject, id) {
		k.remove(keyRoom().owner(key))
	}
}

func (k *keyRegistry) holds(key, subject, id string) bool {
	owner := k.read(keyRoom().owner(key))
	return owner.GetHolderSubject() == subject && owner.HolderCommitment == id
}
