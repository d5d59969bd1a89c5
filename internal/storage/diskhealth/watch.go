package diskhealth

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// The reserve is for what is in memory or under way when writes stop, and for compactions.
	maxReserve   = 1 << 30
	reserveShare = 8

	measureEvery = 100 * time.Millisecond
	// fullAfterRefusal is how long a disk that refused a write counts as full, whatever room it claims.
	fullAfterRefusal = 2 * time.Second
	// fullPatience is how long a full disk keeps its replicas, if most of its reserve is left.
	fullPatience = 30 * time.Second

	probeFile  = "probe"
	probeEvery = 100 * time.Millisecond
)

// Health is how a disk stands.
type Health struct {
	// Trouble says why the server should give up its work, or is empty.
	Trouble string
	Full    bool
	// Outgrown says that what it has missed may soon not fit in its allowance, so its replicas should go elsewhere.
	Outgrown bool
	// HalfFull says that another server's replicas might not fit.
	HalfFull bool
	// Lag is the longest recent flush, roughly, or zero if none was slow.
	Lag time.Duration
}

// Config is a watcher's surroundings. Its functions must not block.
type Config struct {
	FS *FS
	// Allowance is kept up to date with the disk's room.
	Allowance *Allowance
	// FlushWait is the age of the log's flush under way.
	FlushWait func() time.Duration
	// OtherLags is the Lag of each other server that is heard.
	OtherLags func() []time.Duration
	// Awaited, if set, says that something besides the log waits for the disk, so that it is probed.
	Awaited func() bool
	// Changed is called with each new Health, one call at a time.
	Changed func(Health)
	Log     *slog.Logger
}

// Watcher follows a disk's health. Its verdicts never wait for the disk.
type Watcher struct {
	Config
	tasks  *syncx.Group
	health Health

	full atomic.Bool
	// probing asks for flushes even if the server is idle, and probe numbers the one under way.
	probing atomic.Bool
	probe   atomic.Uint64

	outgrown atomic.Bool
	halfFull atomic.Bool
	// fullFor belongs to whoever measures.
	fullFor time.Duration
}

// Watch starts a watcher, which has reported a full disk by the time that it returns.
func Watch(cfg Config) *Watcher {
	w := &Watcher{Config: cfg, tasks: syncx.NewGroup()}
	w.measure(false)
	w.report(new(stallJudge))
	w.tasks.Go(w.judge)
	w.tasks.Go(w.measureRoom)
	w.tasks.Go(w.probeWhileAsked)
	return w
}

// Close stops the watcher.
func (w *Watcher) Close() { w.tasks.Stop() }

func (w *Watcher) judge(ctx context.Context) {
	var (
		judge     stallJudge
		probe     uint64
		probeWait time.Duration
	)
	for syncx.Sleep(ctx, syncx.ToBeat(sampleEvery)) {
		probeWait += sampleEvery
		if now := w.probe.Load(); now == 0 || now != probe {
			probe, probeWait = now, 0
		}
		others := w.OtherLags()
		judge.sample(max(w.FlushWait(), probeWait), w.FS.calls.lingering(), others)
		// An idle disk is no evidence, either that it has recovered or that it is better than another.
		awaited := w.Awaited != nil && w.Awaited()
		w.probing.Store(awaited || judge.stalled() || slices.ContainsFunc(others, func(lag time.Duration) bool { return lag > 0 }))
		w.report(&judge)
	}
}

func (w *Watcher) report(judge *stallJudge) {
	now := Health{Full: w.full.Load(), HalfFull: w.halfFull.Load(), Lag: judge.lag}
	if now.Full {
		now.Trouble, now.Outgrown = "its disk is full", w.outgrown.Load()
	} else if judge.stalled() {
		now.Trouble = "its disk has stalled, or is far slower than the others"
	}
	if now == w.health {
		return
	}
	if now.Trouble != w.health.Trouble && now.Trouble != "" {
		w.Log.Warn("this server gives up its shards and subjects for now", "reason", now.Trouble)
	} else if now.Trouble != w.health.Trouble {
		w.Log.Info("the disk is well again")
	}
	w.health = now
	w.Changed(now)
}

// measure asks for half a reserve more of a disk that is full, so that it does not flap.
func (w *Watcher) measure(refused bool) {
	usage, err := w.FS.GetDiskUsage(w.FS.dir)
	if err != nil || refused { // With no figures, only a refused write can tell.
		w.Allowance.measure(0, true)
		w.setFull(refused, true)
		return
	}
	reserve, wasFull := min(usage.TotalBytes/reserveShare, maxReserve), w.full.Load()
	w.Allowance.measure(int64(min(usage.AvailBytes, 2*reserve))-int64(reserve/2), wasFull)
	w.halfFull.Store(usage.AvailBytes < usage.TotalBytes/2)
	cramped := usage.AvailBytes < reserve/4*3
	if wasFull {
		reserve += reserve / 2
	}
	w.setFull(usage.AvailBytes < reserve, cramped)
}

// setFull follows each measurement. One refused write moves no replica.
func (w *Watcher) setFull(full, cramped bool) {
	if w.fullFor += measureEvery; !full {
		w.fullFor = 0
	}
	w.outgrown.Store(w.fullFor > fullPatience || cramped && w.fullFor > fullAfterRefusal)
	w.full.Store(full)
}

func (w *Watcher) measureRoom(ctx context.Context) {
	var refusals uint64
	sinceRefusal, ballasted := fullAfterRefusal, false
	for ; ctx.Err() == nil; syncx.Sleep(ctx, syncx.ToBeat(measureEvery)) {
		sinceRefusal += measureEvery
		if now := w.FS.refusals.Load(); now != refusals {
			refusals, sinceRefusal, ballasted = now, 0, false
		}
		w.measure(sinceRefusal < fullAfterRefusal)
		if !ballasted && !w.full.Load() {
			ballasted = true
			if err := w.FS.makeBallast(); err != nil {
				w.Log.Warn("cannot keep room back for a restart on a full disk", "error", err)
			}
		}
	}
}

func (w *Watcher) probeWhileAsked(ctx context.Context) {
	for number := uint64(1); syncx.Sleep(ctx, probeEvery); number++ {
		if w.probing.Load() {
			w.probe.Store(number)
			if err := w.flushProbe(); err != nil {
				w.Log.Debug("probing the disk", "error", err)
			}
			w.probe.Store(0)
		}
	}
}

func (w *Watcher) flushProbe() error {
	file, err := w.FS.FS.OpenReadWrite(w.FS.PathJoin(w.FS.dir, probeFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{0}, 0)
	return errors.Join(err, file.SyncData(), file.Close())
}
