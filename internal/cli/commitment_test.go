package cli

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway/gatewaytest"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestASingleRulingCanNameTheAbandonmentsThatItSaw(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	site := gatewaytest.NewSite()
	site.Put(&tesselv1.Commitment{Subject: "north/log/a", Id: "1", State: tesselv1.CommitmentState_IN_DOUBT})
	backend, _ := gatewaytest.Serve(t, site, &tesselv1.Routes{Site: "north"}, listener)
	rulings := make(chan *tesselv1.Ruling, 100)
	backend.OnCommand(func(c *pb.Command) (*pb.Result, error) {
		if ruling := c.GetPost().GetItem().GetRuling(); ruling != nil {
			rulings <- ruling.CloneVT()
		}
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.WrongState, "as scripted")}, nil
	})
	named := func(flags ...string) *uint64 {
		args := []string{"commitment", "resolve", "north/log/a", "1", "cancelled", "--reason", "I looked", "--server", listener.Addr().String()}
		require.Equal(t, exitRefused, Run(t.Context(), append(args, flags...), nil, io.Discard, io.Discard))
		require.Len(t, rulings, 1)
		return (<-rulings).Abandonments
	}
	require.Nil(t, named())
	require.Equal(t, new(uint64(0)), named("--abandonments", "0"))
}
