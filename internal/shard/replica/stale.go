package replica

import (
	"math"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
)

const unsoundStep = "servers were abandoned, and their lost steps may have decided a commitment otherwise than this tractor did"

// stopStaleChain has format 5 reject the stale steps that format 6 does. Ahead of such an upload it logs the steps before the first, and a fence.
func (r *Replica) stopStaleChain(t *tenure, command []byte) (refused *pb.Result) {
	if !shard.KeepsUnsoundSteps(t.format.Load()) || r.forcings() == 0 {
		return nil
	}
	decoded := new(pb.Command)
	if decoded.UnmarshalVTUnsafe(command) != nil || decoded.GetUpload().GetForbidden() != nil {
		return nil
	}
	u := decoded.GetUpload()
	if _, entry := r.firstUnsound(u, 0); entry == nil { // Most uploads need no query.
		return nil
	}
	standing := r.state.Query(&pb.Query{Query: &pb.Query_Standing{Standing: &pb.GetStanding{Subject: u.Subject, InboxAfter: math.MaxInt64}}}).GetStanding()
	if standing != nil {
		if !standing.Authority.Stale {
			return nil
		}
		// One that is not anchored may have overtaken sound steps.
		if i, entry := r.firstUnsound(u, standing.Position); entry == nil || u.Anchored && r.fenceAfter(t, u, i, entry.Run) {
			return nil
		}
	}
	return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.Unavailable, unsoundStep)}
}

// firstUnsound looks at the entries after a position.
func (r *Replica) firstUnsound(u *pb.Upload, after uint64) (int, *tesselv1.Entry) {
	opened := map[string]*tesselv1.Promise{}
	for i, raw := range u.GetEntries() {
		entry := new(tesselv1.Entry)
		if entry.UnmarshalVTUnsafe(raw) != nil || entry.Position <= after {
			continue
		}
		for _, change := range entry.Commitments {
			if promise := change.GetOpen(); promise != nil {
				opened[change.Id] = promise
			}
			c := &tesselv1.Commitment{Promise: opened[change.Id], Settlement: change.GetSettle()}
			if c.Promise == nil && (commitment.AssumesNoLoss(c, change) || c.Settlement.GetBasis() == tesselv1.Basis_LOOKUP) {
				which := &tesselv1.GetCommitmentRequest{Subject: u.Subject, Id: change.Id}
				c.Promise = r.state.Query(&pb.Query{Near: true, Query: &pb.Query_Commitment{Commitment: which}}).GetCommitment().GetPromise()
			}
			if commitment.AssumesNoLoss(c, change) {
				return i, entry
			}
		}
	}
	return 0, nil
}

func (r *Replica) fenceAfter(t *tenure, u *pb.Upload, sound int, run uint64) bool {
	before := &pb.Upload{Subject: u.Subject, Tractor: u.Tractor, PreviousHash: u.PreviousHash, Entries: u.Entries[:sound]}
	commands := [][]byte{
		pb.Encode(&pb.Command{Command: &pb.Command_Upload{Upload: before}}),
		pb.Encode(&pb.Command{Command: &pb.Command_Fence{Fence: &pb.Fence{Run: run, Reason: unsoundStep, Tractor: u.Tractor}}}),
	}
	return r.queueUp(t, submission{commands: commands, bytes: len(commands[0]) + len(commands[1]), done: func([]*pb.Result) {}})
}
