package cli

import (
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway/gatewaytest"
)

func TestASingleRulingCanNameTheAbandonmentsThatItSaw(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	site := gatewaytest.NewSite()
	site.Put(&tesselv1.Commitment{Subject: "north/log/a", Id: "1", State: tesselv1.CommitmentState_IN_DOUBT, Abandonments: 1})
	gatewaytest.Serve(t, site, &tesselv1.Routes{Site: "north"}, listener)
	var out strings.Builder
	args := []string{"commitment", "resolve", "north/log/a", "1", "cancelled", "--abandonments", "0", "--reason", "I looked", "--server", listener.Addr().String()}
	require.Equal(t, exitRefused, Run(t.Context(), args, nil, &out, &out))
	require.Contains(t, out.String(), "servers were abandoned")
}
