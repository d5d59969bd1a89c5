package store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessel-freight/tessel/internal/storage/store/entrylog"
	"github.com/tessel-freight/tessel/internal/storage/store/indexdelta"
)

// Rewriting the heads that a checkpoint touches costs about as much as reading all
// of its shard's. So a checkpoint leaves its amendments on a slip, and only when
// slips have gathered in proportion to the shard's subjects are they filed in the heads.

const (
	// mostSlips bounds what a lookup goes through.
	mostSlips = 32
	// mostSlipBytes bounds one slip of a copy. A slip is smaller than the table that it comes from.
	mostSlipBytes = 4 * recentBytes
)

// keepAmendments adds a slip to the shard's, or files them all, and returns those that are left and where.
func (s *Shard) keepAmendments(w *saver, last *state, records indexdelta.Records) (_ indexdelta.Stack, kept extent, _ error) {
	slips, kept := last.slips, s.saved.slips
	if len(records) == 0 {
		return slips, kept, nil
	}
	newest, err := indexdelta.New(records)
	if err != nil {
		return nil, kept, err
	}
	if slips = slips.With(newest); len(slips) > mostSlips || slips.Bytes() > s.store.slipRoom(last.headBytes) {
		return nil, extent{edition: s.store.serial.Add(1)}, w.file(slips)
	}
	kept.end, err = s.writeSlip(s.saved, records)
	return slips, kept, err
}

// readSlips returns the slips that a checkpoint left.
func (s *Shard) readSlips(saved checkpoint) (stack indexdelta.Stack, _ error) {
	t := s.slipEntryLog(saved)
	blobs, err := t.Blobs(saved.slips.end)
	if err = errors.Join(err, t.Release()); err != nil {
		return nil, err
	}
	stack = make(indexdelta.Stack, len(blobs))
	for i, blob := range blobs {
		if stack[i], err = indexdelta.New(blob); err != nil {
			return nil, err
		}
	}
	return stack, nil
}

// writeSlip adds a slip to those of a checkpoint, durably, and returns where they then end.
func (s *Shard) writeSlip(saved checkpoint, records indexdelta.Records) (end int64, _ error) {
	t := s.slipEntryLog(saved)
	w := t.Extend(saved.slips.end)
	w.AddBlob(records)
	return w.End(), errors.Join(w.Close(), t.Release())
}

func (s *Shard) slipEntryLog(saved checkpoint) *entrylog.EntryLog {
	return s.store.slips.Open(entrylog.ID{Shard: s.id, Edition: saved.slips.edition}, entrylog.Front{})
}

// rewriteFactor is how many times the size of their slips a shard's heads may take, and still be
// written whole. Pebble's merges would otherwise copy each amended head, and its neighbours, more than once.
const rewriteFactor = 4

// file writes the head of each subject that the slips amend, and then the stretches that this fills.
func (w *saver) file(slips indexdelta.Stack) error {
	db, span := w.old.store.db, headSpan(w.shard)
	stored, err := db.EstimateDiskUsage(span.Start, span.End)
	if err != nil {
		return err
	}
	if int64(stored) <= rewriteFactor*slips.Bytes() {
		w.replaced = span
	}
	heads, err := db.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return err
	}
	heads.First()
	filled, err := w.amendHeads(heads, slips)
	if err == nil && w.replaced.Valid() {
		_, err = w.copyUpTo(heads, span.End)
		w.draft.endTable()
	}
	for key, value := range filled.All() {
		w.draft.set(key, value)
	}
	return errors.Join(err, heads.Close())
}

func (w *saver) amendHeads(heads *pebble.Iterator, slips indexdelta.Stack) (filled indexdelta.Records, _ error) {
	reach := advance
	if w.replaced.Valid() {
		reach = w.copyUpTo
	}
	var h head
	for subject, amendments := range slips.All() {
		w.key = append(headArea.of(w.key[:0], w.shard), subject...)
		value, err := reach(heads, w.key)
		if err = errors.Join(err, h.decode(value), h.amend(amendments, &w.amendment)); err != nil {
			return nil, fmt.Errorf("the head of %q: %w", subject, err)
		}
		if filled = w.putHead(subject, h, filled); value != nil {
			heads.Next()
		}
	}
	return filled, nil
}

// copyUpTo is advance, but writes what it passes to the draft.
func (w *saver) copyUpTo(iter *pebble.Iterator, key []byte) ([]byte, error) {
	for ; iter.Valid(); iter.Next() {
		order := bytes.Compare(iter.Key(), key)
		if order > 0 {
			return nil, nil
		}
		value, err := iter.ValueAndErr()
		if err != nil || order == 0 {
			return value, err
		}
		w.draft.set(iter.Key(), value)
	}
	return nil, iter.Error()
}

// putHead writes a head under w.key, and adds the stretches that it has no room for to filled.
func (w *saver) putHead(subject []byte, h head, filled indexdelta.Records) indexdelta.Records {
	for h.trim(w.front.Start); len(h.chunks) > stretchChunks; {
		var full stretch
		full, h.stretch = h.split(stretchChunks)
		w.value = positionKey(w.value[:0], stretchArea, w.shard, subject, full.last)
		keyBytes := len(w.value)
		w.value = full.encode(w.value)
		filled = filled.Add(w.value[:keyBytes], w.value[keyBytes:])
	}
	w.value = h.encode(w.value[:0])
	w.draft.set(w.key, w.value)
	return filled
}

// stepsPerSeek is how many steps of an iterator cost about as much as a seek.
const stepsPerSeek = 16

// advance moves an iterator forward to a key, and returns its value, or nil if it has none.
func advance(iter *pebble.Iterator, key []byte) ([]byte, error) {
	for steps := 0; iter.Valid(); steps++ {
		switch order := bytes.Compare(iter.Key(), key); {
		case order == 0:
			return iter.ValueAndErr()
		case order > 0:
			return nil, nil
		case steps < stepsPerSeek:
			iter.Next()
		default:
			iter.SeekGE(key)
		}
	}
	return nil, iter.Error()
}
