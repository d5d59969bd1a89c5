package edge

import (
	"errors"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/edge/spool"
	"github.com/tessel-freight/tessel/internal/platform/env"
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
		if err := l.data.LinkAside(name); err != nil {
			l.Log.Warn("a damaged file cannot be kept, and goes once it is uploaded", "file", name, "error", err)
		}
	}
	return l.data.Save(checkpointFile, &pb.Checkpoint{Format: checkpointFormat, Offset: found.End, Salvaged: found.End, Progress: &pb.Progress{Offset: found.Start}})
}
