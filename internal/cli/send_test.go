package cli

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway/gatewaytest"
	"github.com/tessel-freight/tessel/internal/api/lane"
)

func TestTheIDThatSendMakesIsKnownForOldAfterARestore(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	backend, _ := gatewaytest.Serve(t, gatewaytest.NewSite(), &tesselv1.Routes{Site: "north"}, listener)
	ids := make(chan string, 100)
	backend.OnSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
		ids <- strings.Clone(req.RequestId)
		done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED})
	})
	before := uint64(time.Now().UnixMilli())
	require.Equal(t, exitOK, Run(t.Context(), []string{"subject", "send", "north/log/a", "c", "--server", listener.Addr().String()}, nil, io.Discard, io.Discard))
	id := <-ids
	require.Nil(t, lane.Forgotten(before, id, 0))
	require.NotNil(t, lane.Forgotten(uint64(time.Now().UnixMilli()+1), id, 0))
}
