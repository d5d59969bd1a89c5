package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestAServerThatStopsGivesWaitingCallersTheirReceipts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		e := newErrands(t)
		site := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		site.Adjust = func(cfg *node.Config) { cfg.Kinds = map[string][]kind.Hosted{"s2": e.code}[cfg.Name] }
		site.Found()
		slow, answered := []errand{{Name: "slow", Takes: 20 * time.Second}}, make(chan struct{})
		go func() {
			defer close(answered)
			receipt, err := site.Direct("s1").Send(within(t, 2*time.Minute), &tesselv1.SendRequest{
				Subject: "s/errand/a", Command: "ask", Data: []byte(`[{"Takes":20000000000}]`), AwaitSettlementMs: 60_000,
			})
			if assert.NoError(t, err) && assert.Len(t, receipt.Settlements, 1) {
				assert.Equal(t, tesselv1.Status_SAVED, receipt.Status)
				assert.Equal(t, tessel.Open, receipt.Settlements[0].State)
			}
		}()
		// The Go client goes on at another server.
		goClient, onStream := site.Client(), make(chan struct{})
		go func() {
			defer close(onStream)
			e.fulfil(t, goClient, "s/errand/b", slow[0])
		}()
		time.Sleep(2 * time.Second)
		require.NoError(t, site.Running["s1"].Leave(t.Context()))
		site.Kill("s1")
		<-answered
		<-onStream
	})
}
