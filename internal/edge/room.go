package edge

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// roomPoll spaces the tries of a write that a full disk refuses.
	roomPoll = time.Second
	// roomPatience, or a lease if that is shorter, is how long a tractor that can record nothing lets its site hear it.
	roomPatience = 2 * time.Minute
	// spareRoom is for the largest frame with its spare copy, a checkpoint's growth, and the settlements that are still recorded.
	spareRoom = 4 << 20
	// With ampleRoom beyond what is needed, the disk is asked again only after roomPoll, or once the spool has taken half of that.
	ampleRoom = 64 << 20
)

// roomReading says until which uptime, and which offset of the spool, the disk is taken to have room.
type roomReading struct {
	until time.Duration
	end   uint64
}

// spoolFull also holds before the backlog has filled the disk, since only a checkpoint lets the spool be trimmed.
// A small backlog is always allowed, so a tractor that is in touch works on with less room.
func (l *ledger) spoolFull() bool {
	if backlog := l.backlog(); backlog <= inTouchBytes || backlog >= uint64(l.SpoolBytes) {
		return backlog >= uint64(l.SpoolBytes)
	}
	now, coming := l.Env.Clock.Uptime(), l.end+l.onHostBytes
	if now < l.ample.until && coming < l.ample.end {
		return false
	}
	usage, err := l.Env.FS.GetDiskUsage(l.DataDir)
	_, flushed := l.spool.Span()
	needed := coming - flushed + 2*l.checkpointSize + spareRoom
	if err == nil && usage.AvailBytes >= needed+ampleRoom {
		l.ample = roomReading{now + roomPoll, coming + ampleRoom/2}
	}
	return err == nil && usage.AvailBytes < needed
}

// withRoom repeats a write while the disk is full. Each try must write all its bytes anew, since a failed flush may drop them.
func (l *ledger) withRoom(ctx context.Context, write func() error) error {
	err := write()
	if !env.NoRoom(err) {
		return err
	}
	l.Log.Error("this tractor's disk is full, so it records nothing until there is room", "error", err)
	l.setDiskFull(true, false)
	for until := l.Env.Clock.Uptime() + min(l.Lease, roomPatience); env.NoRoom(err) && syncx.Sleep(ctx, roomPoll); err = write() {
		l.setDiskFull(true, l.Env.Clock.Uptime() >= until)
	}
	l.setDiskFull(err != nil, false)
	return err
}

func (l *ledger) setDiskFull(full, forLong bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, flushed := l.spool.Span()
	if full != l.diskFull {
		l.stewardDue.Ring()
		l.changed.Fire()
	}
	stranded := forLong && l.synced >= flushed
	if stranded != l.stranded {
		l.strandedDue.Ring()
	}
	l.diskFull, l.stranded = full, stranded
}

// keepSilentWhileStranded lets the lease of a tractor with a full disk lapse, so that a server runs its subject.
// An exit would not do, since each start that follows is heard.
func (t *Tractor) keepSilentWhileStranded(ctx context.Context) {
	l := t.ledger
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.strandedDue:
		}
		l.mu.Lock()
		stranded := l.stranded
		l.mu.Unlock()
		if t.uplink.SetSilent(stranded); stranded {
			t.cfg.Log.Error("this tractor has uploaded all that it could record, and leaves its site until its disk has room")
		}
	}
}

var errDiskFull = refusal.New(refusal.SpoolFull, "this tractor's disk is full, and it records no more until there is room")

// refuseIfFull returns nil if there is room for new work.
func (l *ledger) refuseIfFull() *tesselv1.Refusal {
	switch {
	case l.diskFull:
		return errDiskFull
	case l.spoolFull():
		return refusal.New(refusal.SpoolFull, "this tractor has %d bytes that are not yet synced, which is all that its settings or its disk allow, and records no more until they are", l.backlog())
	default:
		return nil
	}
}
