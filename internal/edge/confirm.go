package edge

import (
	"context"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Confirm implements host.Provisional.
func (s localShard) Confirm(ctx context.Context, confirm *pb.Confirm) *pb.Result {
	for session := s.uplink.Await(ctx); session != nil && ctx.Err() == nil; session = s.uplink.Await(ctx) {
		result, err := session.Command(ctx, &pb.Command{Command: &pb.Command_Confirm{Confirm: confirm}})
		switch {
		case err != nil, result.Verdict == pb.Verdict_REFUSED && result.Refusal.Retryable():
			syncx.Sleep(ctx, retryPause)
		case result.Verdict == pb.Verdict_ACCEPTED:
			return result
		default:
			// Only the ledger may conclude that the tractor has lost its subject.
			return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: result.Refusal}
		}
	}
	return nil
}
