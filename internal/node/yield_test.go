package node_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// pinTo gives a subject its first step, and pins it.
func pinTo(t *testing.T, c *client.Client, subject, host string) {
	_, err := c.Send(t.Context(), nodetest.Append(subject, "first"))
	require.NoError(t, err)
	_, err = c.Admin().MoveSubject(t.Context(), &tesselv1.MoveSubjectRequest{Subject: subject, To: host})
	require.NoError(t, err)
	time.Sleep(time.Second)
	require.Equal(t, host, describe(t, c, subject).PinnedTo)
}

func TestASlowServerLeavesItsActionsRunningAndItsSubjectsDoNotWaitForThem(t *testing.T) {
	const takes = 10 * time.Second
	for name, test := range map[string]struct {
		dies     bool
		minCalls int
	}{
		"and reports on them": {false, 1024}, "and they are in doubt if it dies": {true, 1024},
		"and reports on them by default": {false, 0}, "and they are in doubt by default if it dies": {true, 0},
	} {
		dies := test.dies
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				crane := &timedCrane{starts: map[string][]time.Time{}}
				s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
				s.Adjust = func(cfg *node.Config) {
					hosted := builtin.Log(map[string]builtin.Target{"crane": {MinCalls: test.minCalls}}).Hosted()
					hosted.Performers = map[string]kind.Performer{"crane": crane}
					cfg.Kinds = []kind.Hosted{hosted}
				}
				c := s.Found().Client()
				pinTo(t, c, "s/log/pinned", "s1")
				var owing, calling, waiting []string
				order := pb.Encode(&tesselv1.Append{Commitments: []*tesselv1.Call{{Target: "crane", Data: []byte(takes.String())}}})
				for i := range 30 {
					id := fmt.Sprint("s/log/", i)
					_, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: id, Command: "append.proto", Data: order})
					require.NoError(t, err)
					if describe(t, c, id).Holder.GetName() == "s1" {
						owing = append(owing, id)
					}
				}
				for _, id := range owing {
					if test.minCalls > 0 || describe(t, c, id).Owes[0].Release != nil {
						calling = append(calling, id)
					} else {
						waiting = append(waiting, id)
					}
				}
				require.NotEmpty(t, calling)
				load := startTimedLoad(t, c, 0)
				s.Net.SetDelay("s1", fault.Anyone, 40*time.Millisecond)
				time.Sleep(3 * time.Second)
				load.tasks.Stop()
				require.Contains(t, []string{"s2", "s3"}, describe(t, c, "s/log/pinned").PinnedTo)
				for _, id := range owing {
					now := describe(t, c, id)
					require.NotEqual(t, "s1", now.Holder.GetName())
					require.Equal(t, tesselv1.CommitmentState_OPEN, now.Owes[0].State)
				}
				require.False(t, nodetest.Host(s.Await("a warning", warns("s1 is slow")), "s1").SafeToStop)

				if dies {
					s.Kill("s1")
				}
				time.Sleep(takes)
				requireDone := func(id string) {
					require.Empty(t, describe(t, c, id).Owes)
					for _, entry := range entriesOf(t, c, id) {
						require.Nil(t, entry.HandOver)
						for _, change := range entry.Commitments {
							require.Empty(t, change.GetDoubt())
						}
					}
				}
				for _, id := range calling {
					if dies {
						require.Equal(t, tesselv1.CommitmentState_IN_DOUBT, describe(t, c, id).Owes[0].State)
					} else {
						requireDone(id)
					}
				}
				if len(waiting) > 0 {
					time.Sleep(30 / 4 * takes) // A host begins with four calls at once.
				}
				for _, id := range waiting {
					requireDone(id)
				}
				crane.mu.Lock()
				defer crane.mu.Unlock()
				for id, starts := range crane.starts {
					require.Len(t, starts, 1, id)
				}
			})
		})
	}
}

func TestSubjectsFollowALeaderThatReturnsWithNoEntryOfTheirOwn(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		c := s.Client()
		stop(t, s, "s1")
		for i := range 12 {
			pinTo(t, c, fmt.Sprint("s/log/pinned", i), "s2")
		}
		load := s.StartLoad(30, 200*time.Millisecond)
		s.Start("s1")
		time.Sleep(20 * time.Second)
		require.Less(t, load.Verify(), 50*time.Millisecond)

		holders := map[string]bool{}
		for _, id := range load.Subjects {
			holders[describe(t, c, id).Holder.GetName()] = true
			for _, entry := range entriesOf(t, c, id) {
				require.Nil(t, entry.HandOver, id)
			}
		}
		require.True(t, holders["s1"])
		for i := range 12 {
			require.Equal(t, "s2", describe(t, c, fmt.Sprint("s/log/pinned", i)).PinnedTo)
		}
	})
}

func TestANeedlessFailoverEndsNoPin(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		c := s.Client()
		pinTo(t, c, "s/log/busy", "s1")
		pinTo(t, c, "s/log/idle", "s1")
		before := describe(t, c, "s/log/busy").Epoch
		load := s.StartLoad(48, 20*time.Millisecond)
		time.Sleep(2 * time.Second)
		cutFromPeers(s, "s1")
		time.AfterFunc(200*time.Millisecond, s.Net.HealAll)
		time.Sleep(120 * time.Millisecond)
		_, err := c.Send(t.Context(), nodetest.Append("s/log/busy", "meanwhile"))
		require.NoError(t, err)
		time.Sleep(time.Second)
		load.Verify()

		now := describe(t, c, "s/log/busy")
		require.Greater(t, now.Epoch, before, "the stall caused no failover")
		require.Equal(t, "s1", now.Holder.GetName())
		require.Equal(t, "s1", now.PinnedTo)
		require.Equal(t, "s1", describe(t, c, "s/log/idle").PinnedTo)

		stop(t, s, "s1")
		require.Contains(t, []string{"s2", "s3"}, describe(t, c, "s/log/idle").PinnedTo)
	})
}
