package edge_test

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/edge"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

func TestATractorStartsFromItsFileWithNoServer(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	api, release, err := devcluster.ReservePort(0)
	require.NoError(t, err)
	defer release()
	dir := t.TempDir()
	settings := "{name: v1, subject: yard/van/v1, data_dir: spool, api_listen: '" + api + "', uplinks: ['" + silent.Addr().String() + "']}"
	require.NoError(t, os.WriteFile(filepath.Join(dir, "van.yaml"), []byte(settings), 0o600))
	cfg, err := edge.LoadConfig(filepath.Join(dir, "van.yaml"))
	require.NoError(t, err)
	cfg.Log = slog.New(slog.DiscardHandler)

	ended, end := context.WithCancel(t.Context())
	end()
	require.ErrorContains(t, edge.Run(ended, cfg), `no code for the kind "van"`)
	require.NoError(t, edge.Run(ended, cfg, tessel.Define[struct{}]("van")))
	require.DirExists(t, filepath.Join(dir, "spool"))
}
