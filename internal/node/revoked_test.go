package node_test

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
)

func TestClientsLearnOfARevokedServer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := secureSite(t, nodetest.NewNetwork(1), pkitest.New(t), "yard").Found()
		credential := pkitest.File(t, s.Authority.Issue(pki.Identity{Role: pki.Read, Name: "kim"}))
		connect := func(machine string) *client.Client {
			c, err := client.New([]string{"yard1:2"}, client.WithCredential(credential), client.WithDialer(s.Net.Boot(machine).Dial))
			require.NoError(t, err)
			t.Cleanup(func() { _ = c.Close() })
			return c
		}
		ask := func(c *client.Client) error {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			_, err := c.Admin().GetSite(ctx, new(tesselv1.GetSiteRequest))
			return err
		}
		running := connect("office")
		require.NoError(t, ask(running))

		// The thief keeps the list that the stolen server had.
		s.Authority.Revoke(pkitest.Read(t, s.Disks["yard1"], "/credential.pem"))
		s.Authority.Install(s.Disks["yard2"], nil)
		time.Sleep(5 * time.Second)
		s.Kill("yard2", "yard3")
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, ask(running), "is revoked")

		require.NoError(t, ask(connect("unaware")), "the stolen server still answers")
		pkitest.Write(t, vfs.Default, filepath.Join(filepath.Dir(credential), pki.RevocationsFile), s.Authority.List())
		require.ErrorContains(t, ask(connect("laptop")), "is revoked")
	})
}
