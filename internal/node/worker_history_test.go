package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

func startWorker(t *testing.T, s *nodetest.Site) *node.Process {
	s.Adjust = func(cfg *node.Config) { cfg.DataDir = "" }
	defer func() { s.Adjust = nil }()
	worker, err := s.TryStart("w1")
	require.NoError(t, err)
	t.Cleanup(func() { _ = worker.Close() })
	return worker
}

func requireWorkerServes(t *testing.T, s *nodetest.Site, worker *node.Process) {
	select {
	case err := <-worker.Failed():
		require.NoError(t, err)
	case <-time.After(time.Minute):
	}
	s.AwaitHealth()
	c := s.Client()
	save(t, c, "on a server", precious)
	_, err := c.Admin().MoveSubject(t.Context(), &tesselv1.MoveSubjectRequest{Subject: precious, To: "w1"})
	require.NoError(t, err)
	save(t, c, "on the worker", precious)
	require.Equal(t, "w1", describe(t, c, precious).Holder.GetName())
}

func TestAWorkerOutlastsAnAbandonmentThatGivesUpAJoining(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		worker := startWorker(t, s)
		s.Kill("s3")
		s.Start("s4")
		s.Await("s4 to join", func(status *tesselv1.SiteStatus) bool {
			return nodetest.Host(status, "s4").GetState() == tesselv1.ServerState_ACTIVE
		})
		time.Sleep(5 * time.Second)
		s.Kill("s1", "s2", "s4")
		s.Start("s3")
		awaitProblem(s, "no leader")
		requireAllForced(t, s, "s1", "s2")
		s.Await("the sole survivor to have the worker", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "w1").GetHeard() })
		delete(s.Disks, "s1")
		delete(s.Disks, "s2")
		s.Start("s1", "s2")
		requireWorkerServes(t, s, worker)
	})
}

func TestAWorkerFollowsWhicheverHistoryIsKept(t *testing.T) {
	longtest.Only(t)
	for name, keepFirst := range map[string]bool{"the first": true, "the second": false} {
		t.Run(name, func(t *testing.T) {
			inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
				worker := startWorker(t, s)
				first, later := forgetLater(t, s)
				s.Start(first...)
				time.Sleep(10 * time.Second)
				if keepFirst {
					s.Start(later)
					for _, name := range first {
						requireFailure(t, s, name, "two histories")
					}
					wipe(s, first...)
					time.Sleep(10 * time.Second)
					acceptLoss(t, s)
				}
				requireWorkerServes(t, s, worker)
			})
		})
	}
}

func TestAWorkerOfAnotherClusterIsRefused(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		worker := startWorker(t, s)
		time.Sleep(time.Second)
		wipe(s, s.Servers()...)
		select {
		case err := <-worker.Failed():
			require.ErrorContains(t, err, "from another cluster")
		case <-time.After(time.Minute):
			require.FailNow(t, "the worker goes on")
		}
	})
}
