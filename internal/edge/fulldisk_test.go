package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestATractorWaitsForRoomOnItsDisk(t *testing.T) {
	for _, fails := range []string{"writes", "flushes"} {
		t.Run(fails, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.park("t1")
				cfg, disk := tr.config(), fault.NewSmallDisk(fault.Clonable{MemFS: tr.disk})
				if cfg.Env.FS = disk; fails == "flushes" {
					disk.FailFlushes()
				}
				var err error
				tr.Tractor, err = edge.Start(cfg)
				require.NoError(t, err)
				tr.awaitHolding().goOffline()
				tr.record(provisional, "before")

				disk.SetFree(0)
				answers := make(chan *tesselv1.Receipt, 2)
				tr.Track(tr.request("caught"), func(receipt *tesselv1.Receipt) { answers <- receipt })
				tr.heal()
				time.Sleep(time.Minute)
				require.Empty(t, tr.Failed())
				require.Empty(t, answers, "its step is not on the disk")
				require.Equal(t, []string{"before"}, tr.events())
				_, err = tr.Send(y.ctx, tr.request("after"))
				require.True(t, refusal.Is(err, refusal.SpoolFull), err)

				disk.SetFree(fault.SmallDiskBytes)
				require.Nil(t, (<-answers).Refusal)
				tr.record(saved, "after")

				// It can be stopped while it waits.
				disk.SetFree(0)
				tr.Track(tr.request("never answered"), func(*tesselv1.Receipt) {})
				time.Sleep(5 * time.Second)
				tr.reboot()
				require.Equal(t, []string{"before", "caught", "after"}, tr.awaitHolding().events())
			})
		})
	}
}

func TestATractorWhoseDiskStaysFullFails(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		cfg, disk := tr.config(), fault.NewSmallDisk(fault.Clonable{MemFS: tr.disk})
		cfg.Env.FS = disk
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		tr.awaitHolding()
		disk.SetFree(0)
		tr.Track(tr.request("caught"), func(*tesselv1.Receipt) {})
		select {
		case err := <-tr.Failed():
			require.True(t, env.NoRoom(err), err)
		case <-time.After(3 * time.Minute):
			require.Fail(t, "it holds its subject, and saves nothing")
		}
		tr.kill()
	})
}
