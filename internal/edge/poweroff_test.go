package edge_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/edge"
)

// startSleepy starts a tractor on which the request "slow" takes its time.
func (tr *tractor) startSleepy() *tractor {
	cfg := tr.config()
	cfg.Kinds[0].Kind = sleepy{cfg.Kinds[0].Kind}
	var err error
	tr.Tractor, err = edge.Start(cfg)
	require.NoError(tr.T, err)
	return tr
}

func TestTheTimeThatATractorIsOffCountsTowardsExpiry(t *testing.T) {
	for _, linked := range []bool{true, false} {
		t.Run(fmt.Sprint("it starts with a link: ", linked), func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.park("t1").startSleepy().awaitHolding()
				tr.goOffline()
				time.Sleep(5 * time.Second)
				slow, brief, patient := tr.request("slow"), tr.request("brief"), tr.request("patient")
				slow.QueueSeconds, brief.QueueSeconds, patient.QueueSeconds = 3600, 60, 3600
				for _, req := range []*tesselv1.SendRequest{slow, brief, patient} {
					_, err := y.direct().Send(y.ctx, req)
					require.NoError(t, err)
				}
				tr.heal()
				y.await("they are on board", func() bool {
					d, _ := tr.ownAPI().Describe(y.ctx, &tesselv1.DescribeRequest{Subject: tr.subject, Provisional: true})
					return d.GetInboxCount() == 3
				})
				time.Sleep(100 * time.Millisecond)
				tr.kill()
				time.Sleep(90 * time.Second)
				if !linked {
					tr.cut()
				}
				tr.start()
				time.Sleep(5 * time.Second)
				tr.heal()
				y.await("the inbox is empty", func() bool { d := tr.describe(); return d.Position > 0 && d.InboxCount == 0 })
				require.Equal(t, []string{"slow", "patient"}, tr.events())

				tr.reboot() // Its spool has the requests twice.
				tr.awaitHolding().call("later")
				require.Equal(t, []string{"slow", "patient", "later"}, tr.awaitHolding().events())
			})
		})
	}
}
