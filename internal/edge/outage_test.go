package edge_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

func (y *yard) problems() []string {
	status, err := y.client.Admin().GetSite(y.ctx, new(tesselv1.GetSiteRequest))
	require.NoError(y.T, err)
	return status.Problems
}

// tractors.md: an outage is "three tractors and a quarter of those that hold their subjects".
func TestAnOutageEndsWhenItsTractorsAreTakenOver(t *testing.T) {
	longtest.Only(t)
	inYard(t, 1, func(t *testing.T, y *yard) {
		var all []*tractor
		for i := range 8 {
			tr := y.park(fmt.Sprint("t", i))
			tr.lease = 10 * time.Second
			all = append(all, tr.start().awaitHolding())
		}
		time.Sleep(3 * time.Second)
		for _, scrapped := range all[:3] {
			scrapped.kill()
		}
		time.Sleep(5 * time.Second)
		for _, scrapped := range all[:3] {
			_, err := y.client.Admin().TakeOverSubject(y.ctx, &tesselv1.TakeOverSubjectRequest{Subject: scrapped.subject, Stopped: true})
			require.NoError(t, err)
			y.await("a server holds it", func() bool { return scrapped.describe().Holder.GetClass() == tesselv1.HostClass_SERVER })
		}
		time.Sleep(time.Minute)
		assert.Empty(t, y.problems(), "every tractor that holds its subject is linked")

		all[3].kill()
		time.Sleep(5 * time.Minute)
		assert.NotEqual(t, "t3", all[3].describe().Holder.GetName(), "30 leases after one tractor died")

		servers := y.Servers()
		y.Kill(servers...)
		y.Start(servers...)
		time.Sleep(2 * time.Minute)
		assert.Empty(t, y.problems(), "after a restart of every server")
	})
}

func TestAfterARestartOnlyTheTractorsThatHoldTheirSubjectsMakeAnOutage(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		var all []*tractor
		for i := range 6 {
			all = append(all, y.tractor(fmt.Sprint("t", i)))
		}
		for _, docked := range all[:3] {
			docked.dock()
			docked.awaitAshore()
			docked.kill()
		}
		restart := func() {
			servers := y.Servers()
			y.Kill(servers...)
			y.Start(servers...)
			time.Sleep(time.Minute)
		}
		restart()
		require.Empty(t, y.problems())

		for _, dead := range all[3:] {
			dead.kill()
		}
		restart()
		for _, server := range y.Servers() {
			c, err := client.New([]string{server + ":2"}, client.WithDialer(y.Net.Boot("to "+server).Dial), client.WithGivenAddressesOnly())
			require.NoError(t, err)
			status, err := c.Admin().GetSite(y.ctx, new(tesselv1.GetSiteRequest))
			require.NoError(t, errors.Join(err, c.Close()))
			require.Contains(t, fmt.Sprint(status.Problems), "3 of 3 tractors are silent", server)
		}
	})
}

func TestATractorThatRebootedKeepsItsSubjectWhileItsBacklogIsHeardOf(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		tr.lease = 20 * time.Second
		tr.start().awaitHolding().goOffline()
		for range 60 {
			tr.mustSend(&tesselv1.SendRequest{Subject: tr.subject, Command: "append.proto", Data: largeAppend(20 << 10)})
		}
		tr.kill()
		tr.startOver(func(n env.Network) env.Network { return slowNet{n, slowByte} })
		for began := time.Now(); tr.Status().BacklogBytes > 0; {
			require.Less(t, time.Since(began), 10*time.Minute)
			tr.heal()
			time.Sleep(4 * time.Second)
			tr.cut()
			time.Sleep(4 * time.Second)
		}
		require.Len(t, tr.events(), 60)
	})
}
