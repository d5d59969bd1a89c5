package shard

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// LoneClaim is a claim that is all its queue holds, as nearly every claim is.
type LoneClaim struct {
	From, Key, Commitment string
	Position              uint64
	Index                 uint32
	era                   uint64
}

// claimNamesBytes is that of a block which some claims' names share. One that waits keeps its block alive.
const claimNamesBytes = 2 << 10

// loneClaim copies the names, which may point into a batch.
func (u *unwrittenClaims) loneClaim(q queue, outboxItem *pb.OutboxItem) LoneClaim {
	key, id := len(q.from), len(q.from)+len(q.to)
	if size := id + len(outboxItem.GetClaim()); size > u.names.Cap()-u.names.Len() {
		u.names.Reset()
		u.names.Grow(max(size, claimNamesBytes))
	}
	start := u.names.Len()
	u.names.WriteString(q.from)
	u.names.WriteString(q.to)
	u.names.WriteString(outboxItem.GetClaim())
	names := u.names.String()[start:]
	return LoneClaim{names[:key], names[key:id], names[id:], outboxItem.Position, outboxItem.Index, outboxItem.Era}
}

// Queue is the one that it waits in.
func (c *LoneClaim) Queue() Queue { return Queue{From: c.From, Key: c.Key} }

// Front is what to deliver to its key's shard.
func (c *LoneClaim) Front() *pb.OutboxItems {
	return &pb.OutboxItems{From: c.From, Destination: &pb.OutboxItems_Key{Key: c.Key}, OutboxItems: []*pb.OutboxItem{c.outboxItem()}}
}

// Granted is the answer to that, if the claim wins.
func (c *LoneClaim) Granted() *pb.Delivered {
	return &pb.Delivered{
		From: c.From, Destination: &pb.Delivered_Key{Key: c.Key}, Position: c.Position, Index: c.Index,
		Verdicts: []*tesselv1.KeyVerdict{{Commitment: c.Commitment, Granted: true}},
	}
}

func (c *LoneClaim) outboxItem() *pb.OutboxItem { return c.outboxItemIn(new(claimParts)) }

func (c *LoneClaim) outboxItemIn(p *claimParts) *pb.OutboxItem {
	p.outboxItem.Position, p.outboxItem.Index, p.outboxItem.Era = c.Position, c.Index, c.era
	p.content.Claim, p.outboxItem.Content = c.Commitment, &p.content
	return &p.outboxItem
}

// More claims than these, in a shard or of one subject, are a backlog. It is left to the tables.
const (
	mostUnwrittenClaims = 4096
	mostClaimsOfOne     = 512
)

type unwrittenClaim struct {
	LoneClaim
	// keyHash spares a search the text of each other key, which has left the processor's cache.
	keyHash uint64
}

// unwrittenClaims has the lone claims whose rows are deferred. Most are granted before those are ever written.
type unwrittenClaims struct {
	out       *rowWriter
	bySubject hashmap.Map[[]unwrittenClaim]
	count     int
	// spare has emptied lists, which are still in the processor's cache.
	spare [][]unwrittenClaim
	names strings.Builder
}

const mostSpareLists = 64

func (u *unwrittenClaims) of(subject hashmap.Print) []unwrittenClaim {
	if claims := u.bySubject.Get(subject); claims != nil {
		return *claims
	}
	return nil
}

// prefetch starts to fetch a subject's oldest claim, or at depth 1 its text.
func (u *unwrittenClaims) prefetch(subject hashmap.Print, depth int) {
	switch claims := u.of(subject); {
	case len(claims) == 0:
	case depth == 0:
		prefetch.Value(&claims[0])
	default:
		prefetch.Text(claims[0].Key)
		prefetch.Text(claims[0].Commitment)
	}
}

func (u *unwrittenClaims) add(h *head, c LoneClaim) {
	claims := u.bySubject.Add(h.print)
	if last := len(u.spare) - 1; *claims == nil && last >= 0 {
		*claims, u.spare = u.spare[last], u.spare[:last]
	}
	*claims = append(*claims, unwrittenClaim{c, xxhash.Sum64String(c.Key)})
	if u.count++; u.count > mostUnwrittenClaims || len(*claims) > mostClaimsOfOne {
		u.writeBack(Scope{All: u.count > mostUnwrittenClaims, Subject: c.From})
	}
}

// take removes a queue's claim, if that is here and is this commitment's. An empty id stands for any.
func (u *unwrittenClaims) take(h *head, q queue, id string) (taken unwrittenClaim, found bool) {
	claims, hash, i := u.of(h.print), xxhash.Sum64String(q.to), 0
	for i < len(claims) && (claims[i].keyHash != hash || claims[i].Key != q.to) {
		i++
	}
	if q.kind != toKey || i == len(claims) || id != "" && id != claims[i].Commitment {
		return taken, false
	}
	taken = claims[i]
	u.remove(h.print, i, i+1)
	return taken, true
}

func (u *unwrittenClaims) remove(subject hashmap.Print, from, to int) {
	claims := u.bySubject.Get(subject)
	if u.count -= to - from; to == from+1 && to < len(*claims)/2 { // A busy subject's oldest go first, so the front is the less to move.
		copy((*claims)[1:], (*claims)[:from])
		(*claims)[0], *claims = unwrittenClaim{}, (*claims)[1:]
		return
	}
	if *claims = slices.Delete(*claims, from, to); len(*claims) > 0 {
		return
	}
	if len(u.spare) < mostSpareLists {
		u.spare = append(u.spare, *claims)
	}
	u.bySubject.Delete(subject)
}

func (u *unwrittenClaims) write(claims ...unwrittenClaim) {
	for _, c := range claims {
		u.out.writeOutboxItem(queue{c.From, toKey, c.Key}, nil, c.outboxItem(), true)
	}
}

func (u *unwrittenClaims) unwritten() bool { return u.count > 0 }

func (u *unwrittenClaims) writeBack(scope Scope) {
	if scope.All || scope.Queues {
		for _, claims := range u.bySubject.From(hashmap.Print{}) {
			u.write(*claims...)
		}
		u.bySubject, u.count = hashmap.Map[[]unwrittenClaim]{}, 0
	} else if subject := hashmap.OfString(scope.Subject); u.of(subject) != nil {
		u.write(u.of(subject)...)
		u.remove(subject, 0, len(u.of(subject)))
	}
}

// ends is how a machine comes to a queue that may be for a key. It returns nil if that is empty, and leaves none of its rows unwritten.
func (ob *outboxStore) ends(h *head, q queue) span {
	if c, found := ob.claims.take(h, q, ""); found {
		ob.claims.write(c)
	}
	if h.OutboxItems == int64(len(ob.claims.of(h.print))) {
		return nil // Only the disk could say that the row is missing.
	}
	ends, _ := ob.get(q.key(queueTable))
	return ends
}

// count takes 1 for an outbox item that joins its queue, and -1 for one that leaves.
func (ob *outboxStore) count(h *head, q queue, outboxItem *pb.OutboxItem, more int64) {
	h.OutboxItems += more
	h.OutboxBytes += more * int64(outboxItem.SizeVT())
	if q.kind == toKey {
		ob.note(outboxItemTable, q.from, q.to, outboxItem.Position, uint64(outboxItem.Index), uint64(more))
	}
}
