package audit

import (
	"context"
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

func (a *Auditor) copyAllRejected(ctx context.Context, part *record.Writer) error {
	return reach.Each(ctx, workers, a.Cluster.Plan.Groups["tractors"].Tractors, func(ctx context.Context, _ int, tractor uint32) error {
		return CopyRejected(part, a.Cluster.IDs[tractor], a.Cluster.Now(), func(request *tesselv1.ListRejectedRequest) (*tesselv1.RejectedPage, error) {
			return a.Cluster.Home(tractor).Client.API().ListRejected(ctx, request)
		})
	})
}

// CopyRejected records the steps in a subject's list of rejected entries, as learned at a time.
func CopyRejected(part *record.Writer, subject string, at record.Time, list func(*tesselv1.ListRejectedRequest) (*tesselv1.RejectedPage, error)) error {
	for request := (&tesselv1.ListRejectedRequest{Subject: subject}); ; {
		page, err := list(request)
		if err != nil && !refusal.Is(err, refusal.NotFound) {
			return fmt.Errorf("listing the rejected steps of %s: %w", subject, err)
		}
		for _, rejected := range page.GetSteps() {
			e := rejected.GetEntry()
			if step, tagged := stepOf(e); tagged {
				part.Write(&record.Answer{Step: step, At: at, Status: record.Rejected, Position: e.Position, Epoch: e.Epoch, Result: uint32(e.Run), Code: record.Listed})
			}
		}
		if request.PageToken = page.GetNextPageToken(); request.PageToken == "" {
			return nil
		}
	}
}

// stepOf reports false for the runtime's own entries, for a message or a timer, and for a step with neither event nor commitment.
func stepOf(e *tesselv1.Entry) (record.StepID, bool) {
	if e.GetCause() != nil {
		return record.StepID{}, false
	}
	if events := e.GetEvents(); len(events) > 0 {
		return record.Tag(events[0].Data)
	}
	for _, change := range e.GetCommitments() {
		if promise := change.GetOpen(); promise != nil && promise.Action != record.LongAction {
			return record.Tag(promise.Data)
		}
	}
	return record.StepID{}, false
}
