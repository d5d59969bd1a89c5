package edge_test

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/edge"
)

// tightDisk, once it is full, still takes a write that fits in the blocks that its file has.
type tightDisk struct {
	vfs.FS
	full atomic.Bool
}

func (d *tightDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return tightFile{file, d}, err
}

type tightFile struct {
	vfs.File
	disk *tightDisk
}

func (f tightFile) WriteAt(data []byte, at int64) (int, error) {
	if f.disk.full.Load() && len(data) > 8<<10 {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, at)
}

func TestATractorThatStopsOnAFullDiskWritesNothingPastTheStepThatItDrops(t *testing.T) {
	for try := range 16 { // The stop and the next flush were a toss-up.
		t.Run(fmt.Sprint(try), func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.park("t1")
				cfg, disk := tr.config(), &tightDisk{FS: tr.disk}
				cfg.Env.FS = disk
				var err error
				tr.Tractor, err = edge.Start(cfg)
				require.NoError(t, err)
				tr.awaitHolding()
				disk.full.Store(true)
				// A snapshot follows a step of this size.
				tr.Track(&tesselv1.SendRequest{Subject: tr.subject, Command: "append.proto", Data: largeAppend(300 << 10)}, func(*tesselv1.Receipt) {})
				time.Sleep(time.Second)
				require.NoError(t, tr.Close())
				tr.start()
				receipt := tr.awaitHolding().record(saved, "after")
				require.Equal(t, []string{"after"}, tr.events())
				require.Equal(t, []byte{1}, receipt.Data, "the reply counts the events in the state")
			})
		})
	}
}
