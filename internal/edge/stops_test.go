package edge_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// brakingVehicle takes stops too.
type brakingVehicle struct {
	*vehicle
	deaf bool
	// heard has the tokens of the stops that it has answered.
	heard []string
}

func withBrakes(y *yard) { y.driver = &brakingVehicle{vehicle: y.vehicle} }

func (*brakingVehicle) CanStop() bool { return true }

func (v *brakingVehicle) Stop(_ context.Context, c *tesselv1.Commitment) kind.Result {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.deaf {
		return kind.Result{Reason: "no reply"}
	}
	v.heard = append(v.heard, commitment.TokenOf(c))
	return kind.Result{Ending: kind.Done}
}

func (y *yard) deafen(deaf bool) {
	y.vehicle.mu.Lock()
	defer y.vehicle.mu.Unlock()
	y.driver.(*brakingVehicle).deaf = deaf
}

func (y *yard) stopsHeard() []string {
	y.vehicle.mu.Lock()
	defer y.vehicle.mu.Unlock()
	return slices.Clone(y.driver.(*brakingVehicle).heard)
}

func (tr *tractor) cancelOnBoard(id string) {
	tr.T.Helper()
	_, err := tr.Send(tr.ctx, &tesselv1.SendRequest{Subject: tr.subject, Command: "append.proto", Data: pb.Encode(&tesselv1.Append{Cancel: []string{id}}), RequestId: "cancel " + id})
	require.NoError(tr.T, err)
}

func (tr *tractor) cancelAtSite(id string) {
	tr.T.Helper()
	tr.await("the cancel is taken", func() bool {
		_, err := tr.client.API().CancelCommitment(tr.ctx, &tesselv1.CancelCommitmentRequest{Subject: tr.subject, Id: id})
		return err == nil
	})
}

func (tr *tractor) awaitStopHeard(id string) {
	tr.T.Helper()
	tr.await("the stop's answer is saved", func() bool { return commitment.Answered(tr.commitment(id).Stop) })
}

func TestATractorStopsWorkWithNoLinkAndThroughAReboot(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		first, firstToken := tr.accepted("first", "")
		second, secondToken := tr.accepted("second", "")
		tr.awaitHolding().goOffline()
		tr.cancelOnBoard(first)
		time.Sleep(50 * time.Millisecond)
		require.Equal(t, []string{firstToken}, y.stopsHeard())

		y.deafen(true)
		tr.cancelOnBoard(second)
		time.Sleep(time.Minute)
		tr.reboot()
		y.deafen(false)
		y.await("the second is stopped", func() bool { return len(y.stopsHeard()) > 1 })
		require.Equal(t, cancelled, y.told(tr.onBoard().ReportFailed(y.ctx, firstToken, "stopped")).State)
		tr.heal()
		tr.awaitState(first, cancelled)
		tr.awaitStopHeard(second)
		require.Equal(t, []string{firstToken, secondToken}, y.stopsHeard())
	}, withBrakes)
}

func TestACancelAtTheSiteStopsATractorsWorkAtItsReturnOrItsTakeover(t *testing.T) {
	for name, end := range map[string]func(*tractor){"its return": (*tractor).heal, "its takeover": (*tractor).takeOver} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				id, token := tr.accepted("to the crane", "")
				tr.released("a lift, whose lease a takeover must wait out")
				tr.awaitHolding().goOffline()
				tr.cancelAtSite(id)
				require.Empty(t, y.stopsHeard())
				end(tr)
				tr.awaitStopHeard(id)
				require.Equal(t, []string{token}, y.stopsHeard())
			}, withBrakes)
		})
	}
}

func TestWorkThatARejectedCancelStoppedIsSettledByItsReport(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		id, token := tr.accepted("to the crane", "")
		tr.awaitHolding().goOffline()
		tr.takeOver()
		tr.cancelOnBoard(id)
		y.await("it is stopped", func() bool { return len(y.stopsHeard()) == 1 })
		y.told(tr.onBoard().ReportFailed(y.ctx, token, "stopped"))
		tr.heal()
		c := tr.awaitState(id, cancelled)
		require.Equal(t, []any{"stopped", false}, []any{c.Settlement.Reason, c.CancelRequested})
	}, withBrakes)
}

func TestAnUnansweredStopFollowsItsSubjectEverywhere(t *testing.T) {
	for name, upset := range map[string]func(*yard, *tractor){
		"a dock": func(_ *yard, tr *tractor) { tr.dock(); tr.awaitAshore() },
		"a restore": func(y *yard, _ *tractor) {
			y.Restore(y.Backup())
			y.client = y.Client()
		},
		"an abandonment": func(y *yard, tr *tractor) { y.loseWhatFollows(func() { tr.call("lost") }) },
	} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.park("job")
				if name == "a dock" {
					tr.start().awaitHolding()
				}
				id, token := tr.accepted("to the crane", "")
				y.deafen(true)
				tr.cancelAtSite(id)
				y.await("its failure shows", func() bool { return tr.commitment(id).Stop.GetReason() == "no reply" })
				upset(y, tr)
				y.deafen(false)
				tr.awaitStopHeard(id)
				require.Equal(t, []string{token}, y.stopsHeard())
			}, withBrakes)
		})
	}
}

func TestWorkThatWasCancelledBeforeABackupDoesNotStayOpenAfterItsFailure(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("job")
		id, token := tr.accepted("to the crane", "")
		y.deafen(true)
		tr.cancelAtSite(id)
		y.await("the cancel is saved", func() bool { return tr.commitment(id).CancelRequested })
		y.Restore(y.Backup())
		y.client = y.Client()
		y.deafen(false)
		tr.awaitStopHeard(id)

		// The report may settle it, or be refused and leave it to a ruling.
		_, err := y.client.ReportFailed(y.ctx, token, "stopped")
		time.Sleep(5 * time.Second)
		c := tr.commitment(id)
		require.True(t, err == nil || c.StrayReport != nil, "the report did not arrive: %v", err)
		require.NotEqual(t, open, c.State, "stopped work stays open")
	}, withBrakes, func(y *yard) { y.reportWithin = time.Hour })
}

func TestWorkThatFailsAfterALossCanBeRuledOnAtOnce(t *testing.T) {
	for name, lose := range map[string]func(*yard, *tractor){
		"a restore": func(y *yard, _ *tractor) {
			y.Restore(y.Backup())
			y.client = y.Client()
		},
		"an abandonment": func(y *yard, tr *tractor) { y.loseWhatFollows(func() { tr.call("lost") }) },
	} {
		for _, holder := range []string{"a server", "a tractor"} {
			t.Run(name+" with "+holder, func(t *testing.T) {
				inYard(t, 1, func(t *testing.T, y *yard) {
					tr := y.park("t1")
					if holder == "a tractor" {
						tr.start().awaitHolding()
					}
					id, token := tr.accepted("to the crane", "")
					lose(y, tr)
					if holder == "a tractor" {
						tr.awaitHolding()
					}
					fail := func() *tesselv1.Commitment {
						require.Equal(t, open, tr.commitment(id).State)
						require.Equal(t, refusal.WrongState, y.refusalOf(y.client.ReportFailed(y.ctx, token, "no way through")))
						c := tr.awaitState(id, inDoubt)
						require.Contains(t, c.Doubt, "reported as failed")
						require.Equal(t, "no way through", c.StrayReport.GetReason())
						return c
					}
					fail()

					// An earlier word of work comes late, and the failure is repeated.
					y.told(y.client.ReportWorking(y.ctx, token, ""))
					tr.awaitState(id, open)
					c := fail()

					_, err := y.client.API().ResolveCommitment(y.ctx, &tesselv1.ResolveCommitmentRequest{
						Subject: tr.subject, Id: id, State: cancelled, By: "kim", Reason: "it has not moved", EchoMs: c.EchoMs, ReportBy: c.Acceptance.ReportBy,
					})
					require.NoError(t, err)
					tr.awaitState(id, cancelled)
					require.Len(t, y.vehicle.calls(id), 1)
				}, func(y *yard) { y.reportWithin = time.Hour })
			})
		}
	}
}

func TestWorkIsStoppedDuringAnUpgrade(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		owners := []*tractor{y.park("job"), y.tractor("t1")}
		var ids []string
		for i, owner := range owners {
			id, _ := owner.accepted("to the crane", "")
			owner.cancelAtSite(id)
			time.Sleep(time.Second)
			require.Len(t, y.stopsHeard(), i+1)
			require.Nil(t, owner.commitment(id).Stop)
			ids = append(ids, id)
		}
		y.Finish()
		for i, owner := range owners {
			owner.awaitStopHeard(ids[i])
		}
	}, withBrakes, func(y *yard) { y.Unfinished() })
}
