package edge

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

const (
	timeFileName = "time"
	// A write is enough to outlast the process. Only a flush outlasts the power, and wears the disk.
	writeTimeEvery, flushTimeEvery = time.Second, time.Minute
	// timeSlotBytes keeps the slots in different blocks.
	timeSlotBytes = 4096
)

// timeFile keeps the lower bound on the site's time, without which a tractor that starts in a lane fires nothing.
// It has two slots, and leaves the one that was flushed last alone, so a power cut can tear only the other.
type timeFile struct {
	vfs.File
	machine, flushes uint64
}

// timeSlot is a time that the site's clock had reached at an uptime of one boot of the computer.
type timeSlot struct {
	Flushes, Machine uint64
	ReachedUnixMS    int64
	Uptime           time.Duration
	Allowance        time.Duration
	// UnreachedUnixMS is 0 if no upper bound was known.
	UnreachedUnixMS int64
}

func bootOf(machine env.Env) uint64 { return xxhash.Sum64String(machine.Machine) }

// openTimeFile knows no latest time after a boot, since nothing says for how long the tractor was off.
func openTimeFile(machine env.Env, data *datadir.Folder) (*timeFile, timeReading, error) {
	now, path := machine.Clock.Uptime(), data.Path(timeFileName)
	kept := timeReading{Bounds: env.Unbounded, at: now}
	file, err := machine.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, kept, err
	}
	f := &timeFile{File: file, machine: bootOf(machine)}
	for i := range int64(2) {
		if slot, whole := f.read(i); whole && slot.Flushes >= f.flushes {
			f.flushes, kept.Earliest, kept.at = slot.Flushes, time.UnixMilli(slot.ReachedUnixMS), now
			kept.reckoned, kept.Latest = kept.Earliest.Add(slot.Allowance), env.Unbounded.Latest
			if slot.Machine == f.machine && slot.Uptime <= now {
				if kept.at = slot.Uptime; slot.UnreachedUnixMS != 0 {
					kept.Latest = time.UnixMilli(slot.UnreachedUnixMS)
				}
			}
		}
	}
	return f, kept, errors.Join(f.flush(), env.SyncDir(machine.FS, machine.FS.PathDir(path)))
}

func (f *timeFile) read(index int64) (slot timeSlot, whole bool) {
	data := make([]byte, timeSlotBytes)
	_, _ = f.ReadAt(data, index*timeSlotBytes) // The sum tells what was read.
	end, err := binary.Decode(data, binary.LittleEndian, &slot)
	return slot, err == nil && xxhash.Sum64(data[:end]) == binary.LittleEndian.Uint64(data[end:])
}

func (f *timeFile) write(known timeReading) error {
	if known.Earliest.IsZero() {
		return nil
	}
	slot := timeSlot{Flushes: f.flushes, Machine: f.machine, ReachedUnixMS: known.Earliest.UnixMilli(), Uptime: known.at, Allowance: known.reckoned.Sub(known.Earliest)}
	if known.bounded() {
		slot.UnreachedUnixMS = known.Latest.UnixMilli() + 1
	}
	data, err := binary.Append(nil, binary.LittleEndian, slot)
	if err == nil {
		_, err = f.WriteAt(binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data)), int64(f.flushes%2)*timeSlotBytes)
	}
	return err
}

func (f *timeFile) flush() error {
	err := f.Sync()
	if err == nil {
		f.flushes++
	}
	return err
}

// keep goes on if the disk fails it, since any older time is still one that was reached.
func (c *siteClock) keep(ctx context.Context, file *timeFile, failed func(error)) {
	ticker := time.NewTicker(writeTimeEvery)
	defer ticker.Stop()
	for flushedAt := c.Uptime(); ; {
		var gap time.Duration
		select {
		case <-ctx.Done():
			return
		case <-c.flushDue:
		case <-ticker.C:
			gap = c.flushGap(flushedAt)
		}
		now := c.likely()
		err := file.write(now)
		if err == nil && now.at >= flushedAt+gap {
			flushedAt, err = now.at, file.flush()
		}
		failed(err)
	}
}

// flushGap shrinks as an awaited time nears, so that a power cut loses no more than was left.
func (c *siteClock) flushGap(flushedAt time.Duration) time.Duration {
	gap := flushTimeEvery
	if at := time.Duration(c.awaitedAt.Load()); at > flushedAt {
		gap = min(gap, at-c.Uptime())
	}
	return gap - writeTimeEvery
}

// keepTime returns a clock that is set by what the last process knew, and keeps the time for the next.
func (t *Tractor) keepTime() *siteClock {
	clock, warned := newSiteClock(t.cfg.Env.Clock), false
	warn := func(err error) {
		if err != nil && !warned {
			warned = true
			t.cfg.Log.Warn("the disk cannot keep the site's time, so timers may be late after a start with no link", "error", err)
		}
	}
	file, kept, err := openTimeFile(t.cfg.Env, t.data)
	clock.earlier, clock.boot = kept, bootOf(t.cfg.Env)
	kept.Latest = env.Unbounded.Latest
	clock.last.Store(&kept)
	if warn(err); file != nil {
		keeper := syncx.NewGroup()
		t.parts.Add(file.Close)
		t.parts.AddStop(keeper.Stop)
		keeper.Go(func(ctx context.Context) { clock.keep(ctx, file, warn) })
	}
	return clock
}
