package node_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// copyingDisk copies on write, so it needs room even to write over a file.
type copyingDisk struct{ brimfulDisk }

type copyingFile struct{ brimfulFile }

func (d copyingDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return copyingFile{brimfulFile{file, d.full}}, err
}

func (f copyingFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.full.Load() {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

func TestABrimfulServerThatCopiesOnWriteLetsAnotherRestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, full := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), new(atomic.Bool)
		s.Adjust = func(cfg *node.Config) {
			if cfg.Name == "s1" {
				cfg.Env.FS = copyingDisk{brimfulDisk{cfg.Env.FS, full}}
			}
		}
		s.Found()
		full.Store(true)
		time.Sleep(5 * time.Second)
		for _, name := range []string{"s2", "s3", "s2"} {
			s.Kill(name)
			s.Start(name)
			_, err := trySend(t, s.Client(), precious, "saved", 20*time.Second)
			require.NoError(t, err, "two servers with room save nothing")
		}
	})
}
