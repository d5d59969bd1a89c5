package node_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// brimfulDisk lets no file grow once it is full, as when another program takes every block that is freed.
type brimfulDisk struct {
	vfs.FS
	full *atomic.Bool
}

type brimfulFile struct {
	vfs.File
	full *atomic.Bool
}

func (d brimfulDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

func (d brimfulDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return brimfulFile{file, d.full}, err
}

func (d brimfulDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return brimfulFile{file, d.full}, err
}

func (f brimfulFile) Write(data []byte) (int, error) {
	if f.full.Load() {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

func (f brimfulFile) WriteAt(data []byte, offset int64) (int, error) {
	if info, err := f.Stat(); err == nil && f.full.Load() && offset+int64(len(data)) > info.Size() {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

func besideBrimfulServer(t *testing.T, test func(*testing.T, *nodetest.Site)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, full := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), new(atomic.Bool)
		s.Adjust = func(cfg *node.Config) {
			if cfg.Name == "s1" {
				cfg.Env.FS = brimfulDisk{cfg.Env.FS, full}
			}
		}
		s.Found()
		full.Store(true)
		time.Sleep(5 * time.Second)
		test(t, s)
	})
}

func TestABrimfulServerLetsAnotherRestart(t *testing.T) {
	besideBrimfulServer(t, func(t *testing.T, s *nodetest.Site) {
		for range 3 {
			s.Kill("s2")
			s.Start("s2")
			_, err := trySend(t, s.Client(), precious, "saved", 10*time.Second)
			require.NoError(t, err)
			time.Sleep(5 * time.Second)
		}
	})
}

func TestABrimfulServerFollowsTheMap(t *testing.T) {
	besideBrimfulServer(t, func(t *testing.T, s *nodetest.Site) {
		s.Start("s4")
		time.Sleep(30 * time.Second)
		_, err := s.Client().Admin().DrainServer(t.Context(), &tesselv1.ServerRequest{Server: "s4"})
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		conn, err := grpc.NewClient("passthrough:///s1:2", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(s.Net.Boot("bare").Dial))
		require.NoError(t, err)
		defer conn.Close()
		status, err := tesselv1.NewAdminClient(conn).GetSite(t.Context(), new(tesselv1.GetSiteRequest))
		require.NoError(t, err)
		require.Equal(t, tesselv1.ServerState_DRAINING, nodetest.Host(status, "s4").GetState())
	})
}
