package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/store/recent"
	"github.com/tessel-freight/tessel/internal/store/tape"
)

// saver writes one checkpoint.
type saver struct {
	shard      uint32
	old        *disk
	tape       *tape.Writer
	draft      *draft
	key, value []byte

	// oldHeads moves along with the subjects.
	oldHeads *pebble.Iterator
	head     head
	// filled holds stretches until their turn, which is after the heads.
	filled []recent.Row
	// spots says where each entry went, in the order of their saving.
	spots []tape.Spot
}

// write saves a table whose entries follow a number.
func (w *saver) write(view recent.View, before uint64) (err error) {
	frozen, start := view.Table, w.tape.End()
	w.spots = make([]tape.Spot, view.Count())
	w.oldHeads, err = w.old.store.db.NewIter(&pebble.IterOptions{LowerBound: headArea.of(nil, w.shard), UpperBound: (headArea + 1).of(nil, w.shard)})
	if err != nil {
		return err
	}
	w.oldHeads.First()
	var subjects []recent.Row
	rows := slices.DeleteFunc(frozen.Rows(), func(row recent.Row) bool {
		subject, ok := shard.SubjectOf(row.Key)
		if ok {
			subjects = append(subjects, recent.Row{Key: subject, Value: row.Value})
		}
		return ok
	})
	if err := errors.Join(w.heads(frozen, subjects), w.oldHeads.Close()); err != nil {
		return err
	}
	for _, row := range w.filled {
		w.draft.set(row.Key, row.Value)
	}
	w.order(before, start)
	return w.rows(frozen.Discarded(), rows)
}

// heads writes the head of each subject that has new entries, a new row or both.
func (w *saver) heads(frozen *recent.Table, rows []recent.Row) (err error) {
	for subject, journal := range frozen.Journals() {
		var row *recent.Row
		for ; err == nil && len(rows) > 0 && bytes.Compare(rows[0].Key, subject) <= 0; rows = rows[1:] {
			if bytes.Equal(rows[0].Key, subject) {
				row = &rows[0]
			} else {
				err = w.update(rows[0].Key, &rows[0], recent.Journal{})
			}
		}
		if err != nil {
			return err
		}
		err = w.update(subject, row, journal)
	}
	for ; err == nil && len(rows) > 0; rows = rows[1:] {
		err = w.update(rows[0].Key, &rows[0], recent.Journal{})
	}
	return err
}

func (w *saver) update(subject []byte, row *recent.Row, journal recent.Journal) error {
	h := &w.head
	w.key = append(headArea.of(w.key[:0], w.shard), subject...)
	value, err := advance(w.oldHeads, w.key)
	if err = errors.Join(err, h.decode(value), w.tape.Err()); err != nil {
		return err
	}
	if row != nil {
		h.row = row.Value
	}
	if links := journal.Links; len(links) > 0 {
		if h.last+1 != links[0].Position {
			return fmt.Errorf("%w: entry %d of %q would follow entry %d", shard.ErrDamaged, links[0].Position, subject, h.last)
		}
		w.extend(h, subject, links, journal.Ranks)
	}
	w.value = h.encode(w.value[:0])
	w.draft.set(w.key, w.value)
	return nil
}

// stepsPerSeek is how many steps of an iterator cost about as much as a seek.
const stepsPerSeek = 4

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

func (w *saver) extend(h *head, subject []byte, links []shard.Link, ranks []uint32) {
	h.hash = links[len(links)-1].Hash
	for len(links) > 0 {
		if h.count == stretchChunks {
			w.filled = append(w.filled, recent.Row{Key: stretchKey(w.shard, subject, h.last), Value: h.stretch.encode(nil)})
			h.restart()
		}
		place, count := w.tape.Add(subject, links)
		h.add(chunk{place, uint64(count)})
		for i, rank := range ranks[:count] {
			w.spots[rank] = tape.Spot{Place: place, Index: i}
		}
		links, ranks = links[count:], ranks[count:]
	}
}

func (w *saver) rows(discarded []recent.Span, rows []recent.Row) error {
	for _, span := range discarded {
		w.draft.deleteSpan(w.old.rowKey(nil, span.From), w.old.rowKey(nil, span.To))
	}
	for _, row := range rows {
		w.key = w.old.rowKey(w.key[:0], row.Key)
		if !row.Deleted {
			w.draft.set(w.key, row.Value)
			continue
		}
		// Most rows of a queue come and go between two checkpoints, and need leave no trace.
		_, stored, err := w.old.find(w.key)
		if err != nil {
			return err
		}
		if stored {
			w.draft.delete(w.key)
		}
	}
	return nil
}
