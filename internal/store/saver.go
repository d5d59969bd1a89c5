package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/store/recent"
	"github.com/tessel-freight/tessel/internal/store/slip"
	"github.com/tessel-freight/tessel/internal/store/tape"
)

// usualAmendmentBytes sizes a slip, so that it seldom has to grow.
const usualAmendmentBytes = 96

// saver writes one checkpoint.
type saver struct {
	shard      uint32
	old        *disk
	tape       *tape.Writer
	draft      *draft
	key, value []byte
	// replaced is valid if the draft has all of the shard's heads.
	replaced pebble.KeyRange

	amendment amendment
	records   slip.Records
	// spots says where each entry went, in the order of their saving.
	spots []tape.Spot
}

// splitRows parts the subjects' own rows, whose keys become the subjects, from the others.
func splitRows(all []recent.Row) (subjects, others []recent.Row) {
	others = slices.DeleteFunc(all, func(row recent.Row) bool {
		subject, ok := shard.SubjectOf(row.Key)
		if ok {
			subjects = append(subjects, recent.Row{Key: subject, Value: row.Value})
		}
		return ok
	})
	return subjects, others
}

// journals puts a table's entries on the tape. It returns an amendment for each subject that has new entries, a new row or both.
func (w *saver) journals(view recent.View, rows []recent.Row) slip.Records {
	w.spots = make([]tape.Spot, view.Count())
	w.records = make(slip.Records, 0, usualAmendmentBytes*max(view.Table.Subjects(), len(rows)))
	for subject, journal := range view.Table.Journals() {
		var row *recent.Row
		for ; len(rows) > 0 && bytes.Compare(rows[0].Key, subject) <= 0; rows = rows[1:] {
			if bytes.Equal(rows[0].Key, subject) {
				row = &rows[0]
			} else {
				w.amend(rows[0].Key, &rows[0], recent.Journal{})
			}
		}
		w.amend(subject, row, journal)
	}
	for i := range rows {
		w.amend(rows[i].Key, &rows[i], recent.Journal{})
	}
	return slices.Clone(w.records)
}

func (w *saver) amend(subject []byte, row *recent.Row, journal recent.Journal) {
	a := &w.amendment
	*a = amendment{head: head{stretch: stretch{chunks: a.chunks[:0]}}}
	if row != nil {
		a.row, a.setsRow = row.Value, true
	}
	if len(journal.Links) > 0 {
		w.extend(&a.head, subject, journal.Links, journal.Ranks)
	}
	w.value = a.encode(w.value[:0])
	w.records = w.records.Add(subject, w.value)
}

func (w *saver) extend(h *head, subject []byte, links []shard.Link, ranks []uint32) {
	h.hash = links[len(links)-1].Hash
	h.restart(links[0].Position - 1)
	for len(links) > 0 {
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
