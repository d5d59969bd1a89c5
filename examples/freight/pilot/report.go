package pilot

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/examples/freight/vda5050"
)

// arrivalPrefix and a drive's token are the id of its last action.
const arrivalPrefix = "arrive:"

// reportGap spaces the reports that say nothing new. Each is a step, but only its answer tells of an operator's cancel.
const reportGap = 10 * time.Second

func isArrival(a vda5050.ActionState) bool { return strings.HasPrefix(a.ActionID, arrivalPrefix) }

// report passes the vehicle's states on until ctx ends. A report that fails is made again with the next state.
func (p *Pilot) report(ctx context.Context, tractor *client.Client) {
	var (
		seen   *vda5050.State
		told   vda5050.ActionState
		toldAt time.Time
	)
	for {
		state, err := p.states.await(ctx, func(s *vda5050.State) bool { return s != seen })
		if err != nil {
			return
		}
		seen = state
		i := slices.IndexFunc(state.ActionStates, isArrival)
		if i < 0 || state.ActionStates[i] == told && (told.ActionStatus.Ended() || time.Since(toldAt) < reportGap) {
			continue
		}
		if err := p.tell(ctx, tractor, state.ActionStates[i], state.LastNodeID); err != nil {
			slog.WarnContext(ctx, "cannot report on a drive", "order", state.OrderID, "error", err)
			continue
		}
		told, toldAt = state.ActionStates[i], time.Now()
	}
}

func (p *Pilot) tell(ctx context.Context, tractor *client.Client, arrival vda5050.ActionState, node string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	switch token := strings.TrimPrefix(arrival.ActionID, arrivalPrefix); arrival.ActionStatus {
	case vda5050.Finished:
		_, err = tractor.ReportDone(ctx, token, nil)
	case vda5050.Failed:
		_, err = tractor.ReportFailed(ctx, token, "the vehicle stopped at "+node)
	default:
		var answer *client.Reported
		if answer, err = tractor.ReportWorking(ctx, token, "at "+node); answer.GetCancelRequested() {
			err = p.halt(ctx)
		}
	}
	return err
}
