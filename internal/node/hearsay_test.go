package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// Only a leader's followers hear it often enough to suspect it. Most of these hosts share no shard with the subject's leader.
func TestARunIsFencedThoughOnlyOtherServersSuspectItsHost(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const subject = "s/log/a"
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 9).Found()
		time.Sleep(20 * time.Second)
		c, tried := s.Client(), 0
		save(t, c, "e", subject)
		for _, host := range s.AwaitHealth().Hosts {
			if host.Leads == 0 || tried == 4 {
				continue
			}
			tried++
			_, err := c.Admin().MoveSubject(t.Context(), &tesselv1.MoveSubjectRequest{Subject: subject, To: host.Name})
			require.NoError(t, err)
			save(t, c, "e", subject)
			time.Sleep(5 * time.Second)
			require.Equal(t, host.Name, describe(t, c, subject).Holder.GetName())

			s.Net.CutBoth(host.Name, fault.Anyone)
			time.Sleep(150 * time.Millisecond)
			other := s.Server(1 + tried%2*8)
			if other == host.Name {
				other = s.Server(5)
			}
			began := time.Now()
			d, err := s.Direct(other).Describe(t.Context(), &tesselv1.DescribeRequest{Subject: subject})
			require.NoError(t, err)
			require.Less(t, time.Since(began), 100*time.Millisecond)
			require.NotEqual(t, host.Name, d.Holder.GetName(), "well before it is silent")
			s.Net.HealAll()
			time.Sleep(30 * time.Second)
		}
		require.Equal(t, 4, tried)
	})
}
