package node_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
)

func TestARevocationReachesEveryServerAndOutlastsItsFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := secureSite(t, nodetest.NewNetwork(1), pkitest.New(t), "yard").Found()
		lost, sound := s.Authority.Issue(pki.Identity{Role: pki.Read, Name: "kim"}), s.Authority.Issue(pki.Identity{Role: pki.Read, Name: "lee"})
		ask := func(server string, credential []byte) error {
			c, err := client.New([]string{server + ":2"}, client.WithCredential(pkitest.File(t, credential)), client.WithDialer(s.Net.Boot("office").Dial))
			require.NoError(t, err)
			defer c.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			_, err = c.Admin().GetSite(ctx, new(tesselv1.GetSiteRequest))
			return err
		}
		require.NoError(t, ask("yard3", lost))
		older := s.Authority.List()
		s.Authority.Revoke(lost)
		s.Authority.Install(s.Disks["yard1"], nil)
		time.Sleep(8 * time.Second)
		require.Error(t, ask("yard3", lost))
		require.NoError(t, ask("yard3", sound))

		s.Kill(s.Servers()...)
		s.Adjust = func(cfg *node.Config) { pkitest.Write(t, cfg.Env.FS, cfg.TLS.Revocations, older) }
		s.Start("yard3")
		require.Error(t, ask("yard3", lost))
		require.NoError(t, ask("yard3", sound))
	})
}
