package node_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestALookupFindsARequestThatWasRoutedBeforeAWorkerJoined(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) {
			if cfg.Kinds = nil; strings.HasPrefix(cfg.Name, "w") {
				hosted := builtin.Log(nil).Hosted()
				hosted.Kind = ponderous{hosted.Kind}
				cfg.DataDir, cfg.Kinds = "", []kind.Hosted{hosted}
			}
		}
		s.Found().Start("w1")
		time.Sleep(time.Second)
		const subjects = 8
		api := s.Direct("s1")
		for i := range subjects {
			req := nodetest.Append(fmt.Sprint("s/log/", i), "ponder")
			req.RequestId = "slow"
			go func() { _, _ = api.Send(t.Context(), req) }()
		}
		time.Sleep(time.Second)
		s.Start("w2")
		time.Sleep(time.Second)
		for i := range subjects {
			_, err := api.GetOutcome(t.Context(), &tesselv1.GetOutcomeRequest{Subject: fmt.Sprint("s/log/", i), RequestId: "slow"})
			if err != nil {
				refused, _ := apiwire.FromStatus(err)
				require.EqualValues(t, refusal.Unavailable, refused.Code)
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestARequestThatALookupDeniedDuringACutIsNotSavedAfterIt(t *testing.T) {
	knownbug.Expect(t, "it was not found, and then saved")
	for name, held := range map[string]bool{"its subject is held": true, "it takes its subject up": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const subject = "s/log/gate"
				s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
				s.Adjust = func(cfg *node.Config) {
					if cfg.Kinds = nil; cfg.Name == "w1" {
						hosted := builtin.Log(nil).Hosted()
						hosted.Kind = ponderous{hosted.Kind}
						cfg.DataDir, cfg.Kinds = "", []kind.Hosted{hosted}
					}
				}
				s.Found().Start("w1")
				time.Sleep(time.Second)
				api := s.Direct("s1")
				if held {
					_, err := api.Send(t.Context(), nodetest.Append(subject, "first"))
					require.NoError(t, err)
				}
				req := nodetest.Append(subject, "ponder")
				req.RequestId, req.QueueSeconds = "slow", 2
				_, err := api.Send(t.Context(), req)
				require.Error(t, err)

				lookup := &tesselv1.GetOutcomeRequest{Subject: subject, RequestId: "slow"}
				s.Net.CutBoth("w1", fault.Anyone)
				time.Sleep(2 * time.Second)
				_, err = api.GetOutcome(t.Context(), lookup)
				during, _ := apiwire.FromStatus(err)
				s.Net.HealAll()
				time.Sleep(time.Minute)
				after, _ := api.GetOutcome(t.Context(), lookup)
				require.False(t, during.GetCode() == string(refusal.NotFound) && after.GetStatus() == tesselv1.Status_SAVED, "it was not found, and then saved")
			})
		})
	}
}
