package node_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// manifestWatch tells when Pebble begins a manifest.
type manifestWatch struct {
	vfs.FS
	begun func()
}

func (w manifestWatch) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(name, "MANIFEST") {
		w.begun()
	}
	return w.FS.Create(name, category)
}

func TestADiskThatFillsWhileTheStoreOpensIsWaitedFor(t *testing.T) {
	inSite(t, 3, func(_ *testing.T, s *nodetest.Site) {
		load := s.StartLoad(6, 100*time.Millisecond)
		s.Kill("s1")
		s.Adjust = func(cfg *node.Config) {
			small := fault.NewSmallDisk(cfg.Env.FS)
			cfg.Env.FS = manifestWatch{small, sync.OnceFunc(func() {
				small.SetFree(0)
				time.AfterFunc(10*time.Second, func() { small.SetFree(fault.SmallDiskBytes) })
			})}
		}
		s.Start("s1")
		s.AwaitHealth()
		load.Verify()
	})
}
