package edge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// halting is a kind whose overdue and outcome handlers each take a time, record an event and owe a halt.
type halting ponderous

type haltingState ponderousState

func (k halting) New() kind.State { return haltingState{k.Kind.New(), k.takes} }

func (k halting) Restore(version uint32, data []byte) (kind.State, error) {
	state, err := k.Kind.Restore(version, data)
	return haltingState{state, k.takes}, err
}

func (s haltingState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	event, c := "overdue", in.Overdue
	if c == nil {
		event, c = "settled", in.Settled
	}
	if c == nil || c.Promise.StartsOffline {
		return s.State.Decide(in, out)
	}
	time.Sleep(s.takes)
	out.Events = []*tesselv1.Event{{Type: event}}
	out.Opens = []kind.Open{{ID: in.NewID(), Promise: &tesselv1.Promise{Action: "brake", Data: []byte("halt"), StartsOffline: true, OnBoard: true, Repeat: tesselv1.Repeat_HARMLESS}}}
	return nil
}

// requireHalts waits in the lane for as many halts as there are events, and then finds each handler in the journal once.
func (tr *tractor) requireHalts(id string, events ...string) {
	tr.T.Helper()
	time.Sleep(3 * time.Minute)
	require.Equal(tr.T, len(events), tr.crane.started("halt"), "halts that have started in the lane")
	tr.heal()
	time.Sleep(time.Minute)
	require.Equal(tr.T, events, slices.DeleteFunc(tr.events(), func(event string) bool { return event != "overdue" && event != "settled" }))
	require.Empty(tr.T, tr.commitment(id).HandlerFailure)
	require.Zero(tr.T, tr.describe().RejectedCount)
	require.Zero(tr.T, tr.describe().InboxCount)
}

// fillACheckpoint records enough for one, which sheds the settled commitments that nothing waits for.
func (tr *tractor) fillACheckpoint(name string) {
	for i := range 3 {
		req := tr.request(fmt.Sprint(name, i))
		req.Data = pb.Encode(&tesselv1.Append{Events: []*tesselv1.Event{{Type: "large", Data: make([]byte, 500<<10)}}})
		_, err := tr.Send(tr.ctx, req)
		require.NoError(tr.T, err)
	}
}

func TestAnOutcomeHandlerThatAStopPutOffRunsInALane(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, kinds := y.park("t1"), y.kinds()
		kinds[0].Kind = halting{kinds[0].Kind, 3 * time.Second}
		id, finish := tr.startWith(kinds...).awaitHolding().underWay("job")
		tr.goOffline()
		time.AfterFunc(time.Second, finish)
		require.NoError(t, tr.Stop())
		tr.Net.PowerOff(tr.machine)
		time.Sleep(time.Minute)
		require.Zero(t, y.crane.started("halt"))
		tr.startWith(kinds...).cut()
		tr.requireHalts(id, "settled")
	})
}

func TestAnOverdueHandlerThatRestsInALaneRunsThere(t *testing.T) {
	const takes = 4 * time.Second
	for name, c := range map[string]struct{ ends, checkpoints bool }{
		"its call goes on": {}, "its call ends": {ends: true}, "a checkpoint and a restart follow": {ends: true, checkpoints: true},
	} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr, kinds := y.park("t1"), y.kinds()
				kinds[0].Kind = halting{kinds[0].Kind, takes}
				call := &tesselv1.Call{Target: "drive", Deadline: timestamppb.New(time.Now().Add(20 * time.Second))}
				id := tr.startWith(kinds...).awaitHolding().record(saved, "job", call).Commitments[0]
				tr.awaitAccepted(id)
				tr.awaitHolding().goOffline()
				time.Sleep(time.Until(call.Deadline.AsTime()))
				restart := func() {
					tr.kill()
					tr.startWith(kinds...).cut()
				}
				for range limits.Trials {
					time.Sleep(takes - time.Second/2)
					restart()
				}
				time.Sleep(2 * takes)
				events := []string{"overdue"}
				if c.ends {
					tr.told(tr.onBoard().ReportDone(tr.ctx, y.vehicle.calls(id)[0], nil))
					events = append(events, "settled")
				}
				if c.checkpoints {
					tr.fillACheckpoint("before")
					time.Sleep(time.Second)
					restart()
				}
				require.Zero(t, y.crane.started("halt"), "it rests")
				if c.checkpoints {
					y.await("the halts start", func() bool { return y.crane.started("halt") == 2 })
					tr.fillACheckpoint("after")
				}
				tr.requireHalts(id, events...)
			})
		})
	}
}
