package edge_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
)

// sendWith calls the tractor from another machine, with copies of a token and a certificate.
func (tr *tractor) sendWith(token, certificate []byte) error {
	c, err := client.New([]string{tr.machine + ":2"}, client.WithDialer(tr.Net.Boot("screen").Dial),
		client.WithAPIToken(pkitest.File(tr.T, token)), client.WithAPICertificate(pkitest.File(tr.T, certificate)))
	require.NoError(tr.T, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(tr.ctx, 5*time.Second)
	defer cancel()
	_, err = c.Send(ctx, tr.request("called"))
	return err
}

func (tr *tractor) accessFiles() (token, certificate []byte) {
	return pkitest.Read(tr.T, tr.disk, "/data/"+pki.APITokenFile), pkitest.Read(tr.T, tr.disk, "/data/"+pki.APICertificateFile)
}

func TestACallFromAnotherMachineNeedsTheTokenAndTLS(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		position := tr.Status().Position
		token, certificate := tr.accessFiles()
		_, err := y.apiOf(tr.machine, grpc.WithPerRPCCredentials(pkitest.Bearer(token))).Send(y.ctx, tr.request("plain"))
		require.ErrorContains(t, err, "only over TLS")
		require.ErrorContains(t, tr.sendWith([]byte("the-token-of-another-tractor"), certificate), "not this tractor's API token")
		require.ErrorContains(t, tr.sendWith(nil, certificate), "20 to 256")
		require.Equal(t, position, tr.Status().Position)
		require.NoError(t, tr.sendWith(token, certificate))
	})
}

func TestADamagedTokenOrKeyIsReplacedOfflineAndThenLasts(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		oldToken, oldCertificate := tr.accessFiles()
		tr.goOffline()
		tr.kill()
		pkitest.Write(t, tr.disk, "/data/"+pki.APITokenFile, nil)
		pkitest.Write(t, tr.disk, "/data/"+pki.APIKeyFile, []byte("damaged"))
		tr.start()
		token, certificate := tr.accessFiles()
		tr.reboot()
		require.ErrorContains(t, tr.sendWith(oldToken, certificate), "not this tractor's API token")
		require.ErrorContains(t, tr.sendWith(token, oldCertificate), "TLS handshake")
		require.NoError(t, tr.sendWith(token, certificate))
		tr.heal()
		tr.awaitHolding().record(tesselv1.Status_SAVED, "linked")
	})
}
