package store

import (
	"context"
	"errors"
)

// Purge takes what the shard has given up out of its files: freed entries, and the rows that its checkpoints have replaced or deleted.
// Otherwise those stay until they are written over or merged, which on a quiet shard may be never.
func (s *Shard) Purge(ctx context.Context) error {
	if err := s.inTurn(func() error {
		return errors.Join(s.store.entryLogs.RemoveSpares(), s.state.Load().entryLog.Wipe(s.saved.entryLog.end))
	}); err != nil {
		return err
	}
	if err := s.store.enter(); err != nil {
		return err
	}
	defer s.store.leave()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.store.ended, cancel)()
	// Heads hold nothing of an entry's, and sorted runs are never Pebble's to merge.
	return s.store.db.Compact(ctx, tailArea.of(nil, s.id), (rowArea+1).of(nil, s.id), false)
}
