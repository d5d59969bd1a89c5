package edge_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

var radioTick *tessel.CommandType[tessel.None, tessel.None]

func init() {
	radioTick = tessel.Command(radio, "tick", func(d *tessel.Decision, _ int, _ tessel.None) error {
		radioTick.Schedule(d, "tick", d.Now().Add(20*time.Second), tessel.None{})
		return nil
	})
}

func TestAnEchoOnBoardGoesOnUntilAnOperatorEndsIt(t *testing.T) {
	longtest.Only(t)
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.radioTractor(pki.Everywhere)
		_, _, err := radioTick.Send(y.ctx, tr, tr.subject, tessel.None{})
		require.NoError(t, err)
		y.Restore(y.Backup())
		time.Sleep(100 * time.Second)
		require.True(t, tr.describe().Holder.IsTractor())
		require.EqualValues(t, 1, tr.describe().Timers[0].EchoMs)

		tr.goOffline()
		_, err = y.client.API().EndEcho(y.ctx, &tesselv1.EndEchoRequest{Subject: tr.subject, By: "ops", Reason: "I looked"})
		require.NoError(t, err)
		time.Sleep(25 * time.Second)
		tr.heal()
		time.Sleep(45 * time.Second)
		now := tr.describe()
		require.True(t, now.Holder.IsTractor())
		require.Zero(t, now.Timers[0].EchoMs)
		require.Zero(t, now.Recent[len(now.Recent)-1].Entry.EchoMs)
		require.Zero(t, now.RejectedCount)
	}, withTLS, withRadios)
}

func TestARestoredSiteNamesTheTractorsThatItWaitsFor(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		fleet := []*tractor{y.tractor("t1"), y.tractor("t2"), y.tractor("t3")}
		file := y.Backup()
		for _, tr := range fleet {
			tr.goOffline()
		}
		y.Kill(y.Servers()...)
		clear(y.Disks)
		require.NoError(t, y.TryRestore("yard1", file))
		y.Start("yard1", "yard2", "yard3")
		status := y.Await("the outage is a problem", func(status *tesselv1.SiteStatus) bool {
			return strings.Contains(strings.Join(status.Problems, ""), "3 of 3 tractors are silent")
		})
		require.Equal(t, fleet[0].subject, status.Tractors[0].Subject)

		// One that is known to have stopped is not waited for.
		_, err := y.client.Admin().TakeOverSubject(y.ctx, &tesselv1.TakeOverSubjectRequest{Subject: fleet[0].subject, Stopped: true})
		require.NoError(t, err)
		require.False(t, y.AwaitHealth().Tractors[0].Holds)
		fleet[1].heal()
		y.await("it has its subject again", func() bool { return fleet[1].describe().Holder.IsTractor() })
	})
}

func TestARestoredSiteStillNamesItsSilentFleetAfterALease(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		const lease = time.Minute
		fleet := []*tractor{y.park("t1"), y.park("t2"), y.park("t3")}
		for _, tr := range fleet {
			tr.lease = lease
			tr.start().awaitHolding()
		}
		file := y.Backup()
		for _, tr := range fleet {
			tr.goOffline()
		}
		y.Kill(y.Servers()...)
		clear(y.Disks)
		require.NoError(t, y.TryRestore("yard1", file))
		y.Start("yard1", "yard2", "yard3")
		y.Await("the outage is a problem", func(status *tesselv1.SiteStatus) bool {
			return strings.Contains(strings.Join(status.Problems, ""), "tractors are silent")
		})
		time.Sleep(lease + lease/2)
		status := y.Await("a status", func(*tesselv1.SiteStatus) bool { return true })
		require.Contains(t, strings.Join(status.Problems, ""), "tractors are silent", "the silent fleet is forgotten")

		y.Kill(y.Servers()...)
		y.Start("yard1", "yard2", "yard3")
		y.Await("a restart does not forget it", func(status *tesselv1.SiteStatus) bool {
			return strings.Contains(strings.Join(status.Problems, ""), "3 of 3 tractors are silent")
		})
		_, err := y.client.Admin().TakeOverSubject(y.ctx, &tesselv1.TakeOverSubjectRequest{Subject: fleet[0].subject})
		require.NoError(t, err)
		require.False(t, y.AwaitHealth().Tractors[0].Holds)
		fleet[1].heal()
		y.await("it has its subject again", func() bool { return fleet[1].describe().Holder.IsTractor() })
		require.True(t, y.AwaitHealth().Tractors[2].Holds)
		time.Sleep(lease + lease/2)
		require.False(t, y.AwaitHealth().Tractors[2].Holds, "the last one's lease has lapsed")
	})
}

func TestARestoredSiteAwaitsNoDockedTractorThatHasLinked(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		fleet := []*tractor{y.park("t1"), y.park("t2"), y.park("t3")}
		for _, tr := range fleet {
			tr.lease = 10 * time.Second
			tr.start().awaitHolding()
		}
		file := y.Backup()
		for _, tr := range fleet {
			tr.goOffline()
		}
		y.Kill(y.Servers()...)
		clear(y.Disks)
		require.NoError(t, y.TryRestore("yard1", file))
		y.Start("yard1", "yard2", "yard3")
		y.Await("the outage is a problem", func(status *tesselv1.SiteStatus) bool {
			return strings.Contains(strings.Join(status.Problems, ""), "tractors are silent")
		})
		time.Sleep(15 * time.Second)
		for _, tr := range fleet {
			_, err := y.client.Admin().MoveSubject(y.ctx, &tesselv1.MoveSubjectRequest{Subject: tr.subject, To: "yard1"})
			require.NoError(t, err)
			y.await("it is docked", func() bool { return tr.describe().Holder.GetName() == "yard1" })
			tr.heal()
		}
		y.AwaitHealth()
		time.Sleep(10 * time.Second)
		for _, tr := range fleet {
			tr.goOffline()
		}
		time.Sleep(time.Minute)
		status := y.Await("a status", func(*tesselv1.SiteStatus) bool { return true })
		require.NotContains(t, strings.Join(status.Problems, ""), "tractors are silent")
		require.Len(t, status.Tractors, len(fleet))
		for _, tractor := range status.Tractors {
			require.False(t, tractor.Holds, tractor.Name)
		}
	})
}
