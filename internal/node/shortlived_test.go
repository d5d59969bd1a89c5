package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// The link holds both requests for longer than one has to live, and for less than a hop of the other may take.
func TestARequestDoesNotRunAfterOneHopHasUsedUpItsTime(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		caller := clientOf(t, s, "caller", "s3")
		s.Net.Cut("caller", "s3")
		for subject, seconds := range map[string]uint32{"s/log/short": 2, "s/log/long": 30} {
			req := nodetest.Append(subject, "late")
			req.RequestId, req.QueueSeconds = "late", seconds
			_, err := caller.Send(within(t, 10*time.Millisecond), req)
			require.Error(t, err)
		}
		time.Sleep(6 * time.Second)
		s.Net.HealAll()
		time.Sleep(5 * time.Second)
		require.Len(t, nodetest.Events(t, caller, "s/log/long"), 1)
		require.Empty(t, nodetest.Events(t, caller, "s/log/short"))
	})
}

// Two clocks are put right at each moment between two of the times that the servers compare them.
func TestARequestQueuedJustAfterTheClocksArePutRightOutlastsAPowerCut(t *testing.T) {
	for after := time.Duration(0); after < time.Second; after += 400 * time.Millisecond {
		t.Run(after.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const subject = "s/log/waiting"
				s, clocks := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), wallClocks{}
				s.Adjust = func(cfg *node.Config) {
					if cfg.Name != "s4" {
						cfg.Env.Clock, cfg.Kinds = clocks.of(cfg.Name), []kind.Hosted{}
					}
				}
				caller, all := s.Found().Client(), s.Servers()
				jump := func(by time.Duration) {
					clocks["s1"].Jump(by)
					clocks["s2"].Jump(by)
				}
				send := func(via tesselv1.SubjectsClient, id string, want tesselv1.Status) {
					req := nodetest.Append(subject, id)
					req.RequestId, req.QueueSeconds = id, 600
					receipt, err := via.Send(t.Context(), req)
					require.NoError(t, err)
					require.Equal(t, want, receipt.Status)
				}
				vias := map[string]tesselv1.SubjectsClient{}
				for _, name := range all {
					vias[name] = clientOf(t, s, "to "+name, name).API()
				}
				jump(-year)
				time.Sleep(3*time.Second + after)
				jump(year)
				for name, via := range vias {
					send(via, name, tesselv1.Status_QUEUED)
				}
				s.Kill(all...)
				s.Start(all...)
				s.AwaitHealth()
				s.Start("s4")
				s.Await("the inbox to empty", func(*tesselv1.SiteStatus) bool { return describe(t, caller, subject).InboxCount == 0 })
				for _, name := range all {
					send(caller.API(), name, tesselv1.Status_SAVED)
				}
			})
		})
	}
}
