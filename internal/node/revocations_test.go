package node_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/version"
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

// It changes version.Peers, and so is not parallel.
func TestTheStatusNamesServersThatTakeNoRevocations(t *testing.T) {
	current := version.Peers
	defer func() { version.Peers = current }()
	version.Peers.Newest = version.PassesRevocations - 1
	synctest.Test(t, func(t *testing.T) {
		s := secureSite(t, nodetest.NewNetwork(1), pkitest.New(t), "yard").Found()
		credential := pkitest.File(t, s.Authority.Issue(pki.Identity{Role: pki.Read, Name: "lee"}))
		c, err := client.New([]string{"yard1:2"}, client.WithCredential(credential), client.WithDialer(s.Net.Boot("office").Dial))
		require.NoError(t, err)
		defer c.Close()
		warnings := func() string {
			status, err := c.Admin().GetSite(t.Context(), new(tesselv1.GetSiteRequest))
			require.NoError(t, err)
			return strings.Join(status.Warnings, "\n")
		}
		require.NotContains(t, warnings(), "revocations")
		s.Authority.Revoke(s.Authority.Issue(pki.Identity{Role: pki.Read, Name: "kim"}))
		for _, disk := range s.Disks {
			s.Authority.Install(disk, nil)
		}
		time.Sleep(8 * time.Second)
		require.Contains(t, warnings(), "revocations are not passed on to yard")
	})
}
