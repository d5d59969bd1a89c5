package cli

import (
	"net"
	"path/filepath"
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

// withDoubts serves some commitments in doubt, and returns a way to run tessel commitment there.
func withDoubts(t *testing.T, doubts ...*tesselv1.Commitment) func(input string, args ...string) (int, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	site := gatewaytest.NewSite()
	for _, c := range doubts {
		c.Subject, c.State = "north/log/a", tesselv1.CommitmentState_IN_DOUBT
		site.Put(c)
	}
	gatewaytest.Serve(t, site, &tesselv1.Routes{Site: "north"}, listener)
	return func(input string, args ...string) (int, string) {
		var out strings.Builder
		code := Run(t.Context(), append([]string{"commitment"}, append(args, "--server", listener.Addr().String())...), strings.NewReader(input), &out, &out)
		return code, out.String()
	}
}

func TestASavedFileRulesOnNothingAfterALossUntilItIsFilledIn(t *testing.T) {
	for _, c := range []*tesselv1.Commitment{{Id: "1", EchoMs: 5}, {Id: "1", Abandonments: 1}} {
		tessel := withDoubts(t, c)
		for _, ruling := range [][]string{{}, {"cancelled", "--reason", "not in the log"}} {
			file := filepath.Join(t.TempDir(), "rulings.csv")
			code, out := tessel("", append([]string{"resolve-many", "--all", "--dry-run", "--save", file}, ruling...)...)
			require.Zero(t, code, out)
			_, out = tessel("", "resolve-many", "--file", file, "--dry-run")
			require.Contains(t, out, "its ruling is empty")
		}
	}
}

func TestARowsKeyIsLookedUpAsItIsWrittenFirst(t *testing.T) {
	tessel := withDoubts(t, &tesselv1.Commitment{Id: "1", IdempotencyKey: "north/k/K"}, &tesselv1.Commitment{Id: "2", IdempotencyKey: "north/k/K "})
	for _, key := range []string{"north/k/K ", "K "} {
		code, out := tessel("key,ruling,reason\n\""+key+"\",cancelled,seen\n", "resolve-many", "--file", "-", "--dry-run", "--json")
		require.Zero(t, code, out)
		require.Contains(t, out, `"id":"2"`)
	}
}
