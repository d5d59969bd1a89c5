package backup_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// The client would see the same if the lost server had run it.
func TestARequestSentDownALinkToALostServerEndsUnknownAndDoesNotRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3).Found()
		caller, err := client.New([]string{"s1:2", "s2:2", "s3:2"}, client.WithDialer(s.Net.Boot("app").Dial))
		require.NoError(t, err)
		defer caller.Close()
		_, err = caller.Send(t.Context(), nodetest.Append("s/log/a", "e"))
		require.NoError(t, err)
		file := s.Backup()
		s.Net.Cut(fault.Anyone, "app") // Nothing tells it that its links are dead.
		s.Net.Cut("app", fault.Anyone)
		s.Restore(file)
		time.AfterFunc(time.Second, s.Net.HealAll)
		receipt, err := caller.Send(t.Context(), nodetest.Append("s/log/b", "new"))
		require.ErrorContains(t, err, "restored from a backup")
		require.Equal(t, tesselv1.Status_UNKNOWN, receipt.GetStatus())
		_, err = caller.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: "s/log/b"})
		require.True(t, refusal.Is(err, refusal.NotFound), err)
	})
}
