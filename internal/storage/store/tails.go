package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/entrylog"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// A subject's tail is its entries after the newest snapshot that a server can use, which a failover reads. However old
// they are, they stay on the site: before a segment is given up, the tails in it move to the database.

// longestTail is far beyond what a host lets gather. A longer one is of a subject that cannot take snapshots.
const longestTail = 1 << 16

// sweptTails is more rows than a segment usually adds.
const sweptTails = 1 << 14

// Kept is the number of the last entry that no load needs from a segment. Later segments belong on every replica.
func (s *Shard) Kept() uint64 { return s.state.Load().front.kept }

// DropSegment deletes this server's copy of a segment, once the live state has the tails that are in it or in earlier ones.
// The caller answers for another copy.
func (s *Shard) DropSegment(ctx context.Context, doomed segment.Info) error {
	if !s.History().Has(doomed) {
		return fmt.Errorf("store: %v is not sealed", doomed)
	}
	for !doomed.OfKeys() && s.Kept() < doomed.Through {
		now := s.state.Load()
		next := now.history.After(0, now.front.kept, 1)
		if len(next) == 0 {
			return fmt.Errorf("store: %v is no longer sealed", doomed)
		}
		if now.history.Expired(next[0]) {
			return nil // SaveFloor comes first.
		}
		file, err := s.store.Fetch(segment.TellingLosses(ctx, false), next[0])
		// One that this replica can still make from its entry log is not lost.
		if errors.Is(err, segment.ErrLost) && file.After < now.front.freed {
			file.Data, err = nil, nil
		}
		if err == nil {
			err = s.keepTails(file)
		}
		if err == nil {
			err = s.sweepTails(int(min(file.Through-file.After, sweptTails)))
		}
		if err != nil {
			return err
		}
	}
	return s.store.Segments().Evict(doomed)
}

// keepTails does nothing if the shard has changed meanwhile, and the caller looks again. A lost file has no data, and no tails to keep.
func (s *Shard) keepTails(file segment.File) error {
	var edition uint64
	rows := s.store.newDraft()
	if err := s.readLive(func(tables shard.Reader, d *disk) error {
		if edition = d.entryLog.Edition; file.Data == nil {
			return nil
		}
		return d.draftTails(tables, file, rows)
	}); err != nil {
		return errors.Join(err, rows.abandon())
	}
	stale := true
	err := s.inTurn(func() error {
		next := s.saved.front
		if stale = s.saved.entryLog.edition != edition || next.kept != file.After; stale {
			return nil
		}
		next.kept = file.Through
		rows.endTable()
		rows.set(frontArea.of(nil, s.id), next.encode())
		if err := s.ingest(rows, pebble.KeyRange{}, s.state.Load().runs); err != nil {
			return err
		}
		s.saved.front = next
		s.change(func(changed *state) { changed.front = next })
		return nil
	})
	if stale {
		return errors.Join(err, rows.abandon())
	}
	return err
}

// sweepTails looks at so many more kept rows, and deletes those that a snapshot has passed.
func (s *Shard) sweepTails(rows int) error {
	return s.inTurn(func() (err error) {
		s.tailsSweptTo, err = s.sweepTailsFrom(s.tailsSweptTo, rows)
		return err
	})
}

// sweepTailsFrom runs in turn. It returns where to go on, which is nil at the end.
func (s *Shard) sweepTailsFrom(from []byte, rows int) (next []byte, err error) {
	now, draft := s.state.Load(), s.store.newDraft()
	d := s.store.diskOf(now)
	subject, after := "", uint64(0)
	failed := d.scan(slices.Concat(tailArea.of(nil, s.id), from), (tailArea+1).of(nil, s.id), func(key, _ []byte) bool {
		name, last, _ := bytes.Cut(key[areaPrefixBytes:], []byte{0})
		if rows--; rows < 0 {
			next = slices.Clone(key[areaPrefixBytes:])
			return false
		}
		if len(last) != 8 {
			return true
		}
		if string(name) != subject {
			subject = string(name)
			after, _, err = shard.Tail(d, subject)
		}
		if err == nil && binary.BigEndian.Uint64(last) <= after {
			draft.delete(key)
		}
		return err == nil
	})
	if err = errors.Join(err, failed, d.close()); err != nil || len(draft.paths) == 0 {
		return next, errors.Join(err, draft.abandon())
	}
	return next, s.ingest(draft, pebble.KeyRange{}, now.runs)
}

// draftTails also deletes the older rows of the segment's subjects, as far as a snapshot has passed them.
func (d *disk) draftTails(tables shard.Reader, file segment.File, rows *draft) (err error) {
	id, after := d.entryLog.Shard, uint64(0)
	var subject, value []byte
	var links []shard.Link
	put := func() {
		for len(links) > 0 {
			var count int
			value, count = entrylog.AppendChunk(value[:0], subject, links)
			rows.set(positionKey(nil, tailArea, id, subject, links[count-1].Position), value)
			links = links[count:]
		}
	}
	unread := file.Entries(func(next []byte, last uint64) bool {
		put()
		var uncovered uint64
		var failed error
		subject = append(subject[:0], next...)
		if after, uncovered, failed = shard.Tail(tables, string(subject)); uncovered > longestTail {
			after = math.MaxUint64 - 1
		}
		err = errors.Join(err, failed, d.scan(positionKey(nil, tailArea, id, subject, 0), positionKey(nil, tailArea, id, subject, after+1), func(key, _ []byte) bool {
			rows.delete(key)
			return true
		}))
		return err == nil && last > after
	}, func(_ []byte, entry segment.Entry) bool {
		if entry.Position > after {
			links = append(links, shard.Link{Position: entry.Position, Hash: entry.Hash, Entry: slices.Clone(entry.Entry)})
		}
		return true
	})
	if put(); err == nil && unread != nil {
		return &shard.SealedError{Cause: unread}
	}
	return err
}
