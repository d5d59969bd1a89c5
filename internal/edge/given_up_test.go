package edge_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// meetOnlyTheGivenUp abandons two servers that are only cut off, and go on saving. A machine hears of that, and then reaches only those two.
func (y *yard) meetOnlyTheGivenUp(machine string) {
	givenUp := []string{"yard1", "yard2"}
	cut := func(machine string, from ...string) {
		for _, other := range from {
			y.Net.CutBoth(machine, other)
		}
	}
	cut("yard3", givenUp...)
	cut(machine, givenUp...)
	time.Sleep(5 * time.Second)
	_, err := y.only("yard3").Admin().AbandonServers(y.ctx, &tesselv1.AbandonRequest{Servers: givenUp, Yes: true})
	require.NoError(y.T, err)
	time.Sleep(10 * time.Second)
	y.Net.HealAll()
	cut("yard3", append(givenUp, machine)...)
	time.Sleep(30 * time.Second)
	_, err = y.only("yard1").Send(y.ctx, nodetest.Append("yard/log/unaware", "saved, and then lost"))
	require.NoError(y.T, err)
}

func (y *yard) only(server string) *client.Client {
	c, err := client.New([]string{server + ":2"}, client.WithDialer(y.Net.Boot("at-"+server).Dial), client.WithGivenAddressesOnly())
	require.NoError(y.T, err)
	y.T.Cleanup(func() { _ = c.Close() })
	return c
}

func TestATractorThatKnowsOfAnAbandonmentRefusesTheAbandonedServers(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		y.meetOnlyTheGivenUp(tr.machine)
		require.False(t, tr.Status().Online)
		y.abandonedAt = time.Now()
		tr.record(tesselv1.Status_PROVISIONAL, "kept")
		y.Net.HealAll()
		y.await("the survivor has its step", func() bool { return tr.Status().Online && tr.Status().Backlog == 0 })
		require.Empty(t, tr.rejectedEvents())
	})
}

func TestAClientThatKnowsOfAnAbandonmentRefusesTheAbandonedServers(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		caller, err := client.New([]string{"yard1:2", "yard2:2", "yard3:2"}, client.WithDialer(y.Net.Boot("caller").Dial))
		require.NoError(t, err)
		defer caller.Close()
		y.meetOnlyTheGivenUp("caller")
		ctx, cancel := context.WithTimeout(y.ctx, 10*time.Second)
		defer cancel()
		_, err = caller.Send(ctx, nodetest.Append("yard/log/a", "e"))
		require.Error(t, err, "an abandoned server has saved it")
		require.Empty(t, nodetest.Events(t, y.only("yard1"), "yard/log/a"))

		y.Net.HealAll()
		time.Sleep(10 * time.Second)
		_, err = caller.Send(y.ctx, nodetest.Append("yard/log/a", "e"))
		require.NoError(t, err)
	})
}

func TestAWorkerThatKnowsOfAnAbandonmentSavesNothingOnTheAbandonedServers(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		adjust := y.Adjust
		y.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.DataDir = "" }
		y.Start("w1")
		const subject = "yard/log/a"
		_, err := y.client.Send(y.ctx, nodetest.Append(subject, "first"))
		require.NoError(t, err)
		y.meetOnlyTheGivenUp("w1")
		unaware := y.only("yard1")
		_, err = unaware.Admin().MoveSubject(y.ctx, &tesselv1.MoveSubjectRequest{Subject: subject, To: "w1"})
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		found, err := unaware.API().Describe(y.ctx, &tesselv1.DescribeRequest{Subject: subject})
		require.NoError(t, err)
		require.NotEqual(t, "w1", found.Holder.GetName())
	})
}
