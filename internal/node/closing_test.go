package node_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// stuckIdentity is a disk on which a folder's format cannot be raised for a time.
type stuckIdentity struct {
	vfs.FS
	stuck *atomic.Bool
}

func (d stuckIdentity) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.stuck.Load() && strings.Contains(name, "identity") {
		return nil, syscall.EIO
	}
	return d.FS.Create(name, category)
}

func TestNoFinishIsLoggedWhileAServerCanGoBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, stuck := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), new(atomic.Bool)
		s.Adjust = func(cfg *node.Config) {
			if cfg.Name == "s3" {
				cfg.Env.FS = stuckIdentity{cfg.Env.FS, stuck}
			}
		}
		s.UnfinishedAt(version.Previous).Found()
		time.Sleep(5 * time.Second)
		stuck.Store(true)
		_, err := s.Client().Admin().FinishUpgrade(t.Context(), new(tesselv1.FinishUpgradeRequest))
		require.ErrorContains(t, err, "[s3] have not closed")
		upgrade := s.AwaitHealth().Upgrade
		require.False(t, upgrade.Finishing)
		require.Equal(t, []string{"s1", "s2"}, upgrade.Closed)

		stuck.Store(false)
		time.Sleep(30 * time.Second)
		require.EqualValues(t, version.Current, s.AwaitHealth().Upgrade.Format)
	})
}
