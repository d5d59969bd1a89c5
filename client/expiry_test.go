package client_test

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
)

func TestALinkEndsWhenItsServersCredentialExpires(t *testing.T) {
	inCluster(t, func(c *cluster) {
		authority := pkitest.New(c)
		brief, err := authority.Authority.Issue(pki.Identity{Role: pki.Server, Site: "yard", Name: "old"}, nil, time.Now(), time.Minute)
		require.NoError(c, err)
		pair, err := tls.X509KeyPair(brief, brief)
		require.NoError(c, err)
		listener, err := c.net.Boot("old").Listen("old:1")
		require.NoError(c, err)
		server := grpc.NewServer()
		tesselv1.RegisterSubjectsServer(server, new(previousServer))
		go func() {
			_ = server.Serve(tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{pair}}))
		}()
		defer time.Sleep(time.Second)
		defer server.Stop()

		credential := pkitest.File(c, authority.Issue(pki.Identity{Role: pki.Operate, Name: "kim"}))
		api := c.connect([]string{"old:1"}, client.WithCredential(credential)).API()
		ruling := &tesselv1.ResolveCommitmentRequest{Subject: tractor}
		_, err = api.ResolveCommitment(c.Context(), ruling)
		require.NoError(c, err)
		time.Sleep(time.Minute + time.Second)
		_, err = api.ResolveCommitment(c.Context(), ruling)
		require.ErrorContains(c, err, "expired")
	})
}
