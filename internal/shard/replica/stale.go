package replica

import (
	"slices"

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
	for i, raw := range u.GetEntries() {
		entry := new(tesselv1.Entry)
		if entry.UnmarshalVTUnsafe(raw) != nil || !slices.ContainsFunc(entry.Commitments, mayAssumeNoLoss) {
			continue
		}
		answer := r.state.Query(&pb.Query{Query: &pb.Query_Standing{Standing: &pb.GetStanding{Subject: u.Subject}}})
		switch standing := answer.GetStanding(); {
		case standing == nil:
		case !standing.Authority.Stale:
			return nil
		case entry.Position <= standing.Position:
			continue
		case u.Anchored && r.fenceAfter(t, u, i, entry.Run): // Any other may have overtaken sound steps.
			return nil
		}
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.Unavailable, unsoundStep)}
	}
	return nil
}

// mayAssumeNoLoss goes by the change alone.
func mayAssumeNoLoss(change *commitment.Change) bool {
	return commitment.AssumesNoLoss(&tesselv1.Commitment{Settlement: change.GetSettle()}, change)
}

func (r *Replica) fenceAfter(t *tenure, u *pb.Upload, sound int, run uint64) bool {
	before := &pb.Upload{Subject: u.Subject, Tractor: u.Tractor, PreviousHash: u.PreviousHash, Entries: u.Entries[:sound]}
	commands := [][]byte{
		pb.Encode(&pb.Command{Command: &pb.Command_Upload{Upload: before}}),
		pb.Encode(&pb.Command{Command: &pb.Command_Fence{Fence: &pb.Fence{Run: run, Reason: unsoundStep, Tractor: u.Tractor}}}),
	}
	return r.queueUp(t, submission{commands: commands, bytes: len(commands[0]) + len(commands[1]), done: func([]*pb.Result) {}})
}
