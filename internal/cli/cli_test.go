package cli

import (
	"bytes"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExitCodesAndMessages(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	t.Setenv(serverVariable, silent.Addr().String())
	const example = " -c ../../server/tessel.yaml"
	for _, c := range []struct {
		line string
		exit int
		want string
	}{
		{"", exitOK, "demo"},
		{"config check" + example, exitOK, "valid"},
		{"config print --name s2" + example, exitOK, "peer_listen: 127.0.0.1:7422"},
		{"config check --worker" + example, exitFailed, `unknown key "data_dir"`},
		{"config check --api-listen 0.0.0.0:7411" + example, exitFailed, "insecure_network"},
		{"config print --tractor --name t --subject a/b/c --uplinks h:1 --data-dir d --lease 5m", exitOK, "lease: 5m"},
		{"config check --lease 5m" + example, exitFailed, "--lease is for another kind"},
		{"serve -c missing.yaml", exitFailed, "missing.yaml"},
		{"serve", exitFailed, "site is not set"},
		{"subjects", exitUsage, "unknown command"},
		{"subject describ", exitUsage, "did you mean describe?"},
		{"subject \x1b[2J", exitUsage, `\x1b`},
		{"subject describe", exitUsage, "accepts 1 arg"},
		{"subject describe a/b/c --server nowhere", exitUsage, "HOST:PORT"},
		{"subject send a/b/c go --queue -1s", exitUsage, "--queue"},
		{"subject send a/b/c go --id= --timeout 100ms", exitUsage, "--id is empty"},
		{"backup restore missing --backup=" + example, exitUsage, "--backup is empty"},
		{"backup restore missing --from-cluster=" + example, exitUsage, "--from-cluster is empty"},
		{"backup verify missing --backup=", exitUsage, "--backup is empty"},
		{"dev --data= --port 65535", exitUsage, "--data is empty"},
		{"config check --config=", exitUsage, "--config is empty"},
		{"config check --archive=" + example, exitOK, "valid"},
		{"backup take - --timeout 100ms", exitUsage, "standard output"},
		{"commitment list --state lost", exitUsage, "in-doubt"},
		{"commitment cancel a/b/c 1", exitUsage, "reason"},
		{"commitment resolve a/b/c 1 open --reason r", exitUsage, "fulfilled, cancelled or not-started"},
		{"subject end-echo --all --reason r --timeout 100ms", exitUsage, "done twice"},
		{"subject end-echo --all --reason r --yes --timeout 100ms", exitUsage, "one --kind"},
		{"subject end-echo a/b/c --yes --timeout 100ms", exitUsage, "--reason"},
		{"dev --port 65535", exitUsage, "--port"},
		{"bench --rate 1 --concurrency 1", exitUsage, "concurrency"},
		{"bench --kill-at 1s", exitUsage, "need --local"},
		{"bench --local --kill-at 2m", exitUsage, "within the duration"},
		{"bench --skew NaN", exitUsage, "skew"},
		{"subject describe a/b/c --timeout 100ms", exitUnavailable, "unavailable"},
		{"subject journal a/b/c --follow --timeout 100ms --json", exitUnavailable, `{"refusal":{"code":"unavailable"`},
	} {
		var out bytes.Buffer
		require.Equal(t, c.exit, Run(t.Context(), strings.Fields(c.line), nil, &out, &out), "%s: %s", c.line, &out)
		require.Contains(t, out.String(), c.want, c.line)
	}
}
