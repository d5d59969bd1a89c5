package backup_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// deafClient has links to the servers of one site, whose answers can be cut.
func deafClient(t *testing.T, s *nodetest.Site) *client.Client {
	var addresses []string
	for _, server := range s.Servers() {
		addresses = append(addresses, server+":2")
	}
	c, err := client.New(addresses, client.WithDialer(s.Net.Boot("deaf").Dial))
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// runUnheard has a request run at a site, and returns its retry.
func runUnheard(t *testing.T, at *yard, caller *client.Client, req *tesselv1.SendRequest) *tesselv1.SendRequest {
	time.Sleep(3 * time.Second)
	at.Net.Cut(fault.Anyone, "deaf")
	defer at.Net.HealAll()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	receipt, _ := caller.Send(ctx, req)
	require.Equal(t, tesselv1.Status_UNKNOWN, receipt.Status)
	require.Len(t, nodetest.Events(t, at.client, req.Subject), 1)
	return client.Again(req, receipt)
}

func TestNoRetryThroughTheGoClientRunsAgainAfterARestore(t *testing.T) {
	for _, via := range []string{"its site", "another site"} {
		t.Run(via, func(t *testing.T) {
			inYard(t, func(t *testing.T, y *yard) {
				through := y.foundWithQuay()
				if via == "its site" {
					through = y
				}
				caller := deafClient(t, through.Site)
				for _, server := range through.Servers() {
					_, err := through.Direct(server).Send(t.Context(), nodetest.Append("yard/log/first", "e"))
					require.NoError(t, err)
				}
				file := y.Backup()
				var retries []*tesselv1.SendRequest
				for i, id := range []*tesselv1.RequestID{{}, {Name: "job-1"}, {Name: "gate-4", Sequence: 1}} {
					req := nodetest.Append(fmt.Sprint("yard/log/lost", i), "e")
					req.RequestId, req.Sequence = id.Name, id.Sequence
					retries = append(retries, runUnheard(t, y, caller, req))
				}

				y.Restore(file)
				time.Sleep(10 * time.Second)
				for _, retry := range retries {
					_, err := caller.Send(t.Context(), retry)
					require.ErrorContains(t, err, "restored from a backup", retry.RequestId)
					require.Empty(t, nodetest.Events(t, y.client, retry.Subject))
				}
				for _, c := range []*client.Client{caller, through.Client()} {
					_, err := c.Send(t.Context(), nodetest.Append("yard/log/new", "e"))
					require.NoError(t, err, "new requests run, also of a client that has yet to hear the era")
				}
			})
		})
	}
}

func TestADatedRetryDoesNotRunAgainAsAServersFirstCallOnARestoredSite(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		quay, file := y.foundWithQuay(), y.Backup()
		req := nodetest.Append("yard/log/lost", "e")
		req.RequestId, req.FirstSentUnixMs = "job-1", time.Now().UnixMilli()
		_, err := y.client.Send(t.Context(), req)
		require.NoError(t, err)
		y.Restore(file)
		_, err = quay.Direct("quay1").Send(t.Context(), req)
		require.ErrorContains(t, err, "restored from a backup")
		require.Empty(t, nodetest.Events(t, y.client, req.Subject))
	})
}

func TestAnotherSiteFindsARestoredOneWhoseFoundersHadBeenReplaced(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		quay := y.foundWithQuay()
		quay.Start("quay4", "quay5")
		for _, founder := range []string{"quay1", "quay2"} {
			quay.Await("the newcomers", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "quay5").GetReplicas() > 0 })
			_, err := quay.client.Admin().RemoveServer(t.Context(), &tesselv1.ServerRequest{Server: founder})
			require.NoError(t, err)
			quay.Await("the removal", func(status *tesselv1.SiteStatus) bool {
				host := nodetest.Host(status, founder)
				return host == nil || host.State == tesselv1.ServerState_REMOVED
			})
			quay.Kill(founder)
		}
		y.ship("before")
		quay.awaitNote("before")
		quay.BringsBack = []string{"quay1", "quay2"}
		quay.Restore(quay.Backup())
		y.ship("after")
		quay.awaitNote("after")
	})
}
