package node_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

var readOps = []errorfs.OpKind{errorfs.OpFileRead, errorfs.OpFileReadAt}

// badSector fails some calls on one of s1's files, while it is on, until that file has been set aside.
func badSector(t *testing.T, s *nodetest.Site, path string, on *atomic.Bool, kinds ...errorfs.OpKind) {
	adjust := s.Adjust
	s.Adjust = func(cfg *node.Config) {
		if adjust != nil {
			adjust(cfg)
		}
		disk := cfg.Env.FS
		if cfg.Name != "s1" {
			return
		}
		cfg.Env.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if on.Load() && strings.HasPrefix(op.Path, path) && slices.Contains(kinds, op.Kind) && !hasSetAside(disk) {
				return syscall.EIO
			}
			return nil
		}))
	}
	require.False(t, hasSetAside(s.Disks["s1"]))
}

func hasSetAside(disk vfs.FS) bool {
	top, _ := disk.List("/data")
	logs, _ := disk.List("/data/log")
	return strings.Contains(fmt.Sprint(top, logs), "damaged-")
}

func firstFile(t *testing.T, disk vfs.FS, part string) string {
	files := filesUnder(t, disk, "/data")
	i := slices.IndexFunc(files, func(name string) bool { return strings.Contains(name, part) })
	require.GreaterOrEqual(t, i, 0, "no file is named like %s", part)
	return files[i]
}

var serverFiles = []string{"identity", "site-map", "control-state", ".wal", ".sst", "MANIFEST", "manifest-seal", "OPTIONS", "/tapes/", "/slips/"}

func TestAServerComesBackFromAnUnreadableFile(t *testing.T) {
	longtest.Only(t)
	for failing, kinds := range map[string][]errorfs.OpKind{"read": readOps, "open": {errorfs.OpOpen}} {
		for _, part := range serverFiles {
			t.Run(failing+" "+strings.Trim(part, "/"), func(t *testing.T) {
				inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
					s.Kill("s1")
					var on atomic.Bool
					on.Store(true)
					badSector(t, s, firstFile(t, s.Disks["s1"], part), &on, kinds...)
					s.Start("s1")
					time.Sleep(15 * time.Second)
					verifyOnS1(t, s, load)
					require.Empty(t, s.Running["s1"].Failed())
				})
			})
		}
	}
}

func TestARunningServerComesBackFromAnUnreadableFile(t *testing.T) {
	for _, dir := range []string{"/data/log/", "/data/store/"} {
		t.Run(strings.Split(dir, "/")[2], func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var on atomic.Bool
				s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
				if s.Disks["s1"] = vfs.NewCrashableMem(); dir == "/data/store/" {
					s.Adjust = func(cfg *node.Config) { cfg.LogBudget = 16 << 10 }
				}
				badSector(t, s, dir, &on, readOps...)
				load := s.Found().StartLoad(18, 50*time.Millisecond)
				// s3 falls behind, so that s1 must read from its disk to bring it up.
				s.Kill("s3")
				pad(t, s, "s/log/padding", 12)
				time.Sleep(2 * time.Second)
				on.Store(true)
				s.Start("s3")
				s.Await("the rebuild", func(status *tesselv1.SiteStatus) bool { return len(nodetest.Host(status, "s1").GetSetAside()) > 0 })
				verifyOnS1(t, s, load)
			})
		})
	}
}

// Each start ends at once, so this tries only whether the server can start.
func TestNoFlippedBitAtEitherEndOfAFileStopsAStart(t *testing.T) {
	longtest.Only(t)
	inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, _ *nodetest.Load) {
		s.Kill(s.Servers()...)
		sound := s.Copy("s1")
		for _, part := range serverFiles {
			name := firstFile(t, sound, part)
			for _, at := range headerOffsets(readFile(t, sound, name)) {
				s.Disks["s1"] = sound.CrashClone(vfs.CrashCloneCfg{})
				rewrite(t, s.Disks["s1"], name, func(data []byte) []byte {
					data[at] ^= 1 << (at % 3)
					return data
				})
				process, err := s.TryStart("s1")
				require.NoError(t, err, "%s, byte %d", name, at)
				time.Sleep(10 * time.Millisecond)
				require.Empty(t, process.Failed(), "%s, byte %d", name, at)
				s.Running["s1"] = process
				s.Kill("s1")
			}
		}
	})
}

// headerOffsets picks the bytes at both ends of a file, and the versions in Pebble's options.
func headerOffsets(data []byte) (offsets []int) {
	const headerBytes = 14
	for at := range data {
		if at < headerBytes || at >= len(data)-headerBytes || bytes.Contains(data[at-headerBytes:at], []byte("version=")) {
			offsets = append(offsets, at)
		}
	}
	return offsets
}
