package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard/opentable"
)

// A caller that waits for a settlement away from its subject's host has the leader look at the commitment: once as the wait begins, and once
// when it is settled. From the tables, the first look writes back a record that would never have had rows, and the second folds the journal.

const (
	// A machine keeps the settlements of up to twice watchedSettlements, and stops once that many have gone by with no look.
	watchedSettlements = 2048
	// keptSettlementBytes leaves a larger one to the journal.
	keptSettlementBytes = 512
)

// recentSettlements are those of commitments that have just folded, which nothing can change.
type recentSettlements struct {
	newer, older map[opentable.Name]*tesselv1.Settlement
	// wanted is how many more are kept.
	wanted int
}

func (r *recentSettlements) note(name opentable.Name, row *commitment.Record) {
	if r.wanted == 0 {
		return
	}
	if r.wanted--; r.wanted == 0 {
		*r = recentSettlements{}
		return
	}
	if len(r.newer) == watchedSettlements || r.newer == nil {
		r.newer, r.older = make(map[opentable.Name]*tesselv1.Settlement), r.newer
	}
	if s := row.Commitment.Settlement; isFolded(row) && s.SizeVT() <= keptSettlementBytes {
		r.newer[name] = decode[tesselv1.Settlement](pb.Encode(s)) // Its texts point into its batch, and a clone's would too.
	}
}

// CommitmentAtHand answers a query for a commitment that is open and in memory, or has just folded. Of the second it gives only the settlement.
// It returns nil for any other.
func (m *Machine) CommitmentAtHand(q *tesselv1.GetCommitmentRequest) *pb.Answer {
	recent, name := &m.commitments.settled, opentable.NameOf(q.Subject, q.Id)
	recent.wanted = watchedSettlements
	for _, kept := range [...]map[opentable.Name]*tesselv1.Settlement{recent.newer, recent.older} {
		if s := kept[name]; s != nil {
			delete(kept, name) // Its reader may change it.
			return &pb.Answer{Answer: &pb.Answer_Commitment{Commitment: &tesselv1.Commitment{Subject: q.Subject, Id: q.Id, State: s.State, Settlement: s}}}
		}
	}
	if m.commitments.open.Get(name) == nil {
		return nil
	}
	return m.CachedQuery(&pb.Query{Query: &pb.Query_Commitment{Commitment: q}})
}
