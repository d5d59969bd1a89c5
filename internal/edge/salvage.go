package edge

import (
	"context"
	"errors"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/edge/spool"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// recoverOrSalvage gives up the chain of a damaged spool, but none of its whole
// steps. The shard saves those that extend the journal, and rejects the rest.
func (l *ledger) recoverOrSalvage() error {
	damage := l.recover()
	if !errors.Is(damage, spool.ErrDamaged) && !errors.Is(damage, datadir.ErrDamaged) && !env.Unreadable(damage) {
		return damage
	}
	l.Log.Error("this tractor's disk is damaged; it keeps the damaged files aside, uploads what is whole, and then takes its subject up from the site",
		"damage", damage)
	if err := l.salvage(); err != nil {
		return errors.Join(damage, err)
	}
	l.durable, l.flusher = durable{}, flusher{}
	return l.recover()
}

// salvage takes effect with its one write. It uploads the spool from its start, since a step is safe to upload twice.
func (l *ledger) salvage() error {
	found, err := spool.Survey(l.Env.FS, l.DataDir)
	if err != nil {
		return err
	}
	for _, name := range found.Files {
		l.keepAside(name)
	}
	return l.data.Save(checkpointFile, &pb.Checkpoint{Format: checkpointFormat, Offset: found.End, Salvaged: found.End, Progress: &pb.Progress{Offset: found.Start}})
}

func (l *ledger) keepAside(name string) {
	if err := l.data.LinkAside(name); err != nil {
		l.Log.Warn("a damaged file cannot be kept, and goes once it is uploaded", "file", name, "error", err)
	}
}

// damage is what an upload has met, at an offset.
type damage struct {
	offset uint64
	cause  error
}

func (l *ledger) noteDamage(found *damage) {
	l.damage.Store(found)
	l.flushDue.Ring()
}

// salvageRunning is the flusher's. It keeps the chain, which goes on if the site turns out to have every step that is damaged.
func (l *ledger) salvageRunning(ctx context.Context) (done bool, err error) {
	found := l.damage.Swap(nil)
	if found == nil || found.offset < l.salvaged {
		return false, nil
	}
	l.Log.Error("this tractor's disk is damaged; it keeps the damaged file aside, and uploads what is whole", "damage", found.cause)
	defer l.uploadDue.Ring()
	return true, l.withRoom(ctx, func() error {
		salvaged, file, err := l.spool.Salvage(found.offset)
		if err != nil {
			return err
		}
		l.keepAside(file)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.salvaged = salvaged
		return nil
	})
}

// loseToDamage ends a chain whose next steps could not be uploaded. An earlier upload may have saved them, so the site gives their verdicts.
func (u *uploader) loseToDamage() {
	l := u.ledger
	l.passVerdicts()
	l.stopHoping(time.Time{})
	callers := l.tracking
	l.tracking = nil
	l.lose(new(pb.Loss))
	u.tasks.Go(func(ctx context.Context) {
		for _, c := range callers {
			verdict, err := u.awaitVerdict(ctx, c.receipt)
			for ; err != nil; verdict, err = u.awaitVerdict(ctx, c.receipt) {
				if !syncx.Sleep(ctx, resendPause) {
					return
				}
			}
			l.mu.Lock()
			l.give(c.verdict, verdict)
			l.unlock()
		}
	})
}
