package edge

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/edge/dedup"
	"github.com/tessel-freight/tessel/internal/edge/spool"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

func openLedger(cfg *Config, self *tesselv1.Host, data *datadir.Folder, clock *siteClock, fatal func(error)) (*ledger, error) {
	l := &ledger{
		Config: cfg, self: self, data: data, clock: clock, run: self.Boot, tasks: syncx.NewGroup(),
		flushDue: syncx.NewBell(), uploadDue: syncx.NewBell(), stewardDue: syncx.NewBell(), learnDue: syncx.NewBell(), strandedDue: syncx.NewBell(),
		archive: archive{pinned: map[requestKey]int{}}, queued: queuedIDs{},
	}
	if err := l.recoverOrSalvage(); err != nil {
		return nil, err
	}
	l.raiseFormat(version.Oldest) // The spool's steps were judged by their own.
	if l.mirror != nil && l.mirror.Holder() != 0 {
		image, _ := l.mirror.Export()
		if err := l.begin(image.Authority.Holder); err != nil {
			return nil, errors.Join(err, l.closeFiles())
		}
	}
	// A start does not wait for room.
	once, cancel := context.WithCancel(context.Background())
	cancel()
	if err := l.flush(once); err != nil {
		return nil, errors.Join(err, l.closeFiles())
	}
	l.tasks.Go(func(ctx context.Context) {
		if err := l.keepFlushing(ctx); err != nil {
			fatal(fmt.Errorf("writing the spool: %w", err))
		}
	})
	return l, nil
}

func (l *ledger) recover() (err error) {
	checkpoint := new(pb.Checkpoint)
	switch err := l.data.Load(checkpointFile, checkpoint); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case checkpoint.Format != checkpointFormat:
		return fmt.Errorf("%s has format %d, and this version reads format %d", l.data.Path(checkpointFile), checkpoint.Format, checkpointFormat)
	default:
		if err := l.restore(checkpoint); err != nil {
			return err
		}
	}
	known := spool.Bounds{First: l.synced, Flushed: checkpoint.Offset, Salvaged: l.salvaged}
	l.spool, err = spool.Open(l.Env.FS, l.DataDir, known, func(f spool.Frame) error {
		// What is kept must not pin the whole segment, so this copies.
		var spooled pb.Spooled
		if err := spooled.UnmarshalVT(f.Data); err != nil {
			return fmt.Errorf("%w: %w", spool.ErrDamaged, err)
		}
		var s span
		for _, record := range spooled.Records {
			if s.add(record); f.Offset >= checkpoint.Offset {
				if err := l.replay(record); err != nil {
					return err
				}
			}
		}
		l.noteFlushed(s, f.Offset)
		return nil
	})
	if err != nil {
		return err
	}
	if l.seen, err = dedup.Open(l.Env.FS, l.DataDir, checkpoint.Marks, l.Env.Clock.Uptime()); err != nil {
		return errors.Join(err, l.spool.Close())
	}
	_, l.end = l.spool.Span()
	l.flushed, l.noted = l.saved+l.backlogSteps(), l.synced
	return nil
}

func (l *ledger) close() error {
	l.tasks.Stop()
	l.setOnline(false)
	return l.closeFiles()
}

func (l *ledger) closeFiles() error { return errors.Join(l.spool.Close(), l.seen.Close()) }
