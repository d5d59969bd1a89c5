package edge_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestAGiveBackUndoesNoTakeover(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		for _, from := range y.Servers() {
			for _, to := range y.Servers() {
				y.Net.SetDelay(from, to, 30*time.Millisecond)
			}
		}
		// The takeovers are spread over the time between two of the leader's looks.
		for i := range 12 {
			tr := y.park(fmt.Sprint("t", i))
			tr.call("first")
			token, err := y.client.Admin().BeginDecision(y.ctx, &tesselv1.BeginDecisionRequest{Subject: tr.subject})
			require.NoError(t, err)
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second + time.Duration(i)*42*time.Millisecond)))
			tr.start()
			time.Sleep(100 * time.Millisecond)
			_, err = y.client.Admin().TakeOverSubject(y.ctx, &tesselv1.TakeOverSubjectRequest{Subject: tr.subject, Token: token.Token})
			require.NoError(t, err)
			time.Sleep(2 * time.Second)
			require.Equal(t, tesselv1.HostClass_SERVER, tr.describe().Holder.GetClass(), tr.name)
			tr.kill()
		}
	})
}

func TestAnOperatorCanVouchForATractorThatDiedAfterItDocked(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		job, _ := tr.underWay("job")
		y.crane.set(func() { y.crane.answers = true })
		tr.dock()
		tr.awaitAshore()
		stopped := &tesselv1.TakeOverSubjectRequest{Subject: tr.subject, Stopped: true}
		_, err := y.client.Admin().TakeOverSubject(y.ctx, stopped)
		require.ErrorContains(t, err, "still heard")

		tr.kill()
		time.Sleep(5 * time.Second)
		_, err = y.client.Admin().TakeOverSubject(y.ctx, stopped)
		require.NoError(t, err)
		require.Equal(t, tesselv1.Basis_LOOKUP, tr.awaitState(job, fulfilled).Settlement.Basis)
	})
}

func TestADiskThatIsRolledBackToATakeoverTakesItsSubjectUp(t *testing.T) {
	for name, c := range map[string]struct {
		steps int
		early bool
	}{"idle": {}, "its steps were rejected": {steps: 3}, "its steps are rejected again": {3, true}} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				tr.goOffline()
				lost := tr.recordMany(provisional, "lost", c.steps)
				image := tr.copyDisk()
				tr.takeOver()
				tr.heal()
				tr.awaitAshore()
				if !c.early {
					image = tr.copyDisk()
				}
				tr.undock()
				tr.awaitHolding().record(saved, "at work")

				tr.kill()
				tr.disk = image
				tr.start().awaitHolding().record(saved, "again")
				require.Equal(t, []string{"at work", "again"}, tr.events())
				require.Equal(t, lost, tr.rejectedEvents())
			})
		})
	}
}

func TestACallThatOnlyServersTakeIsRefusedOnBoard(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		_, err := tr.onBoard().API().RetryParked(y.ctx, &tesselv1.RetryParkedRequest{Subject: tr.subject})
		require.True(t, refusal.Is(err, refusal.Forbidden), err)
		tr.record(saved, "still linked")
	})
}

func TestADockedTractorsReportsEndTheWaitForIt(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		first, finishFirst := tr.underWay("first")
		_, finishSecond := tr.underWay("second")
		tr.dock()
		tr.awaitAshore()
		tr.goOffline()
		time.Sleep(5 * time.Second)
		tr.takeOver()
		next := tr.call("next", &tesselv1.Call{Target: "crane", Data: []byte("next")}).Commitments[0]

		tr.heal()
		finishFirst()
		tr.awaitState(first, fulfilled)
		time.Sleep(5 * time.Second)
		require.Zero(t, y.crane.started("next"), "a call is still under way")
		finishSecond()
		tr.awaitState(next, fulfilled)
	})
}

func TestATractorThatHearsOfItsCloneWhileDockedStandsBy(t *testing.T) {
	for _, steps := range []int{0, 3} {
		t.Run(fmt.Sprint(steps, " steps"), func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				tr.goOffline()
				twin := tr.clone().start().awaitHolding()
				forked := tr.recordMany(provisional, "original", steps)
				twin.dock()
				twin.awaitAshore()
				tr.heal()
				tr.awaitAshore()
				tr.goOffline()
				time.Sleep(5 * time.Second)
				twin.undock()
				twin.awaitHolding().goOffline()
				want := twin.recordMany(provisional, "clone", 3)

				tr.heal()
				time.Sleep(time.Minute)
				require.False(t, tr.Status().Holds)
				twin.heal()
				require.Equal(t, want, twin.awaitHolding().events())
				require.Equal(t, forked, tr.rejectedEvents())
			})
		})
	}
}
