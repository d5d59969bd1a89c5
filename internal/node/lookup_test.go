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
