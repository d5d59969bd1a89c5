package store

import (
	"errors"

	"github.com/tessel-freight/tessel/internal/storage/store/tier"
)

// mergers is how many shards may merge runs at a time, so that a long merge holds up no short one.
const mergers = 2

// mergeWhenDue runs until the store ends.
func (s *Store) mergeWhenDue() {
	for {
		select {
		case <-s.ended.Done():
			return
		case <-s.mergeDue:
		}
		for due := s.claimMerge(); due != nil; due = s.claimMerge() {
			s.mergeDue.Ring()
			// A failure has ended the store, unless the shard was dropped.
			_ = due.merge()
			due.merging.Store(false)
		}
	}
}

func (s *Store) filterRoom() int64 { return s.shareOf(s.bounds.filters) }

// claimMerge picks a shard that has runs to merge, if one has.
func (s *Store) claimMerge() *Shard {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closing.Load() || s.failed.Load() {
		return nil
	}
	for _, candidate := range s.shards {
		if !candidate.merging.Load() && candidate.state.Load().runs.NextMerge(s.filterRoom()) != nil {
			candidate.merging.Store(true)
			return candidate
		}
	}
	return nil
}

// mergeOutput gives up when the store closes. The merge starts again after the next checkpoint.
type mergeOutput struct{ *draft }

func (o mergeOutput) Set(key, value []byte) { o.set(key, value) }
func (o mergeOutput) Delete(key []byte)     { o.delete(key) }

func (o mergeOutput) Err() error {
	if o.store.closing.Load() || o.store.failed.Load() {
		return ErrClosed
	}
	return o.err
}

// merge writes the merge that is due beside the shard. It takes the shard's turn only to begin, and to put the result in place.
func (s *Shard) merge() error {
	if err := s.store.enter(); err != nil {
		return err
	}
	defer s.store.leave()
	var d *disk
	err := s.awaitTurn(func() error {
		d = s.store.diskOf(s.state.Load())
		return d.pin()
	})
	if err != nil {
		return err
	}
	m, draft := d.runs.NextMerge(s.store.filterRoom()), s.store.newDraft()
	if m == nil {
		return d.close()
	}
	draft.compressed = true
	err = errors.Join(m.Write(d.runs, d, mergeOutput{draft}), d.close())
	if draft.endTable(); err == nil {
		err = s.awaitTurn(func() error { return s.install(m, draft) })
	}
	switch {
	case err == nil, s.store.failed.Load():
		return err
	case errors.Is(err, ErrClosed):
		if err = draft.abandon(); err == nil {
			return ErrClosed
		}
	}
	return s.fail(err)
}

func (s *Shard) install(m *tier.Merge, d *draft) error {
	runs, current := s.state.Load().runs.After(m)
	if !current {
		return d.abandon()
	}
	return s.ingest(d, m.Span(), runs)
}
