package edge_test

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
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

func (y *yard) warnings() string {
	status, err := y.client.Admin().GetSite(y.ctx, new(tesselv1.GetSiteRequest))
	require.NoError(y.T, err)
	return strings.Join(status.Warnings, "\n")
}

func TestATractorWhoseDiskStaysFullIsNamedAndLetsItsLeaseLapse(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		tr.lease = 30 * time.Second
		cfg, disk := tr.config(), fault.NewSmallDisk(tr.disk)
		cfg.Env.FS = disk
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		tr.awaitHolding()
		disk.SetFree(0)
		tr.Track(tr.request("caught"), func(*tesselv1.Receipt) {})
		time.Sleep(5 * time.Second)
		assert.Contains(t, y.warnings(), "a tractor's disk is full (t1)")

		// An exit would be followed by a start, which the site would take for a sign of life.
		y.await("its lease has lapsed", func() bool { return tr.describe().Holder.GetName() != tr.name })
		require.Empty(t, tr.Failed())
		require.Contains(t, y.warnings(), "a tractor's disk is full (t1)")
		tr.call("ashore")

		disk.SetFree(fault.SmallDiskBytes)
		tr.awaitHolding().record(saved, "after")
		require.Equal(t, []string{"ashore", "after"}, tr.events())
		require.NotContains(t, y.warnings(), "disk")
	})
}

func TestATractorWithALongLeaseLeavesItsSiteAfterTwoMinutesOfAFullDisk(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		cfg, disk := tr.config(), fault.NewSmallDisk(tr.disk)
		cfg.Env.FS = disk
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		tr.awaitHolding()
		disk.SetFree(0)
		tr.Track(tr.request("caught"), func(*tesselv1.Receipt) {})
		time.Sleep(115 * time.Second)
		require.NotEmpty(t, tr.describe().Tractor.GetServer())
		time.Sleep(15 * time.Second)
		require.NotNil(t, tr.describe().Tractor.GetSilentSince())

		disk.SetFree(fault.SmallDiskBytes)
		tr.awaitHolding().record(saved, "after")
		require.Equal(t, []string{"caught", "after"}, tr.events())
	})
}

// catchStep fills the disk of a tractor that has accepted work, and leaves a step waiting for room.
func (y *yard) catchStep() (tr *tractor, disk *fault.SmallDisk, id, token string) {
	tr = y.park("t1")
	cfg, disk := tr.config(), fault.NewSmallDisk(tr.disk)
	cfg.Env.FS = disk
	var err error
	tr.Tractor, err = edge.Start(cfg)
	require.NoError(y.T, err)
	id, token = tr.awaitHolding().accepted("to the crane", "")
	disk.SetFree(0)
	tr.Track(tr.request("caught"), func(*tesselv1.Receipt) {})
	time.Sleep(time.Second)
	return tr, disk, id, token
}

func TestATractorDescribesNoStepThatItsDiskLacks(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, disk, _, _ := y.catchStep()
		ask, before := &tesselv1.DescribeRequest{Subject: tr.subject, Provisional: true}, tr.describe().Position
		_, err := tr.ownAPI().Describe(y.ctx, ask)
		require.ErrorContains(t, err, "disk is full")
		disk.SetFree(fault.SmallDiskBytes)
		y.await("the step is described", func() bool {
			d, _ := tr.ownAPI().Describe(y.ctx, ask)
			return d.GetPosition() > before
		})
	})
}

func TestALinkedTractorWithAFullDiskForwardsAReport(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, disk, id, token := y.catchStep()
		answer, err := tr.ownAPI().ReportCommitment(y.ctx, &tesselv1.ReportCommitmentRequest{Token: token, Outcome: tesselv1.ReportCommitmentRequest_DONE})
		require.NoError(t, err)
		require.True(t, answer.Pending)
		disk.SetFree(fault.SmallDiskBytes)
		tr.awaitState(id, fulfilled)
		tr.requireOneCalmCall(id)
	})
}

// boundedDisk has room for so many bytes in the tractor's folder.
type boundedDisk struct {
	vfs.FS
	inner vfs.FS
	size  int64
}

func newBoundedDisk(inner vfs.FS, size int64) *boundedDisk {
	d := &boundedDisk{inner: inner, size: size}
	d.FS = errorfs.Wrap(inner, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && d.free() == 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
	return d
}

func (d *boundedDisk) free() int64 {
	names, _ := d.inner.List("/data")
	left := d.size
	for _, name := range names {
		if info, err := d.inner.Stat("/data/" + name); err == nil {
			left -= info.Size()
		}
	}
	return max(left, 0)
}

func (d *boundedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(d.free()), TotalBytes: uint64(d.size)}, nil
}

func TestASpoolLeavesItselfTheRoomToBeTrimmed(t *testing.T) {
	longtest.Only(t)
	for _, mib := range []int64{3, 12} {
		t.Run(fmt.Sprint(mib, " MiB"), func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.park("t1")
				cfg := tr.config()
				cfg.Env.FS = newBoundedDisk(tr.disk, mib<<20)
				var err error
				tr.Tractor, err = edge.Start(cfg)
				require.NoError(t, err)
				send := func() error {
					soon, cancel := context.WithTimeout(y.ctx, 5*time.Second)
					defer cancel()
					_, err := tr.Send(soon, &tesselv1.SendRequest{Subject: tr.subject, Command: "append.proto", Data: largeAppend(20 << 10)})
					return err
				}
				for range 3 {
					tr.awaitHolding().goOffline()
					recorded := 0
					for send() == nil {
						recorded++
					}
					tr.heal()
					time.Sleep(20 * time.Second)
					require.NoError(t, send(), "it has synced, and still has no room")
					require.Greater(t, int64(recorded)*20<<10, max(mib-8, 0)<<20+200<<10)
				}
			})
		})
	}
}
