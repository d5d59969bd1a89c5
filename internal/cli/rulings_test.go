package cli

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway/gatewaytest"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestADryRunPlansNoRowThatTheSiteRefuses(t *testing.T) {
	tessel := withDoubts(t, &tesselv1.Commitment{Id: "1", Abandonments: 1})
	const file = "subject,id,ruling,reason\nnorth/log/a,1,cancelled,I looked\n"
	_, out := tessel(file, "resolve-many", "--file", "-", "--yes")
	require.Contains(t, out, "servers were abandoned")
	_, out = tessel(file, "resolve-many", "--file", "-", "--dry-run")
	require.Contains(t, out, "servers were abandoned", "the dry run planned it")
}

func TestADryRunRulesOnNothing(t *testing.T) {
	tessel := withDoubts(t, &tesselv1.Commitment{Id: "1"})
	const file = "subject,id,ruling,reason\nnorth/log/a,1,cancelled,I looked\n"
	for range 2 {
		_, out := tessel(file, "resolve-many", "--file", "-", "--dry-run")
		require.Contains(t, out, "planned    cancelled")
	}
	_, out := tessel("", "list", "--state", "in-doubt")
	require.Contains(t, out, "north/log/a")
}

func TestADryRunFillsInARowThatWasOpenedAfterTheLastAbandonment(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	site := gatewaytest.NewSite()
	site.Put(&tesselv1.Commitment{Subject: "north/log/a", Id: "1", State: tesselv1.CommitmentState_IN_DOUBT, Abandonments: 1})
	backend, _ := gatewaytest.Serve(t, site, &tesselv1.Routes{Site: "north"}, listener)
	backend.OnQuery(func(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error) {
		answer, err := site.Query(ctx, shard, q)
		if err == nil {
			answer.ForcingsBeforeOpening = 1
		}
		return answer, err
	})
	var out strings.Builder
	args := []string{"commitment", "resolve-many", "cancelled", "--all", "--reason", "I looked", "--dry-run", "--server", listener.Addr().String()}
	require.Zero(t, Run(t.Context(), args, nil, &out, &out), out.String())
	require.Contains(t, out.String(), "planned    cancelled", "the row was left blank")
}
