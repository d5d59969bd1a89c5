package store

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessel-freight/tessel/internal/platform/scratch"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/entrylog"
	"github.com/tessel-freight/tessel/internal/storage/store/indexdelta"
	"github.com/tessel-freight/tessel/internal/storage/store/memtable"
	"github.com/tessel-freight/tessel/internal/storage/store/tier"
)

// usualAmendmentBytes sizes a slip, so that it seldom has to grow.
const usualAmendmentBytes = 96

// These hold what one checkpoint after another needs.
var (
	spareRows    scratch.Pool[memtable.Row]
	spareSpots   scratch.Pool[entrylog.Spot]
	spareRecords scratch.Pool[byte]
)

// saver writes one checkpoint.
type saver struct {
	shard uint32
	old   *disk
	// front is as the checkpoint leaves it.
	front      front
	entryLog   *entrylog.Writer
	draft      *draft
	key, value []byte
	// replaced is valid if the draft has all of the shard's heads.
	replaced pebble.KeyRange
	// discarded has what may go once the draft is in.
	discarded []pebble.KeyRange

	amendment amendment
	records   indexdelta.Records
	// spots says where each entry went, in the order of their saving. The table has so many sealed ones before those.
	spots  []entrylog.Spot
	sealed uint32
	// lanes has the rows of the lasting tables that belong in no run.
	lanes []memtable.Row
	// growth has, for each table whose plain rows were changed, how many more were set than deleted.
	growth map[byte]int
}

// journals puts a table's entries on the entry log, but for the first few, which are sealed. It returns an amendment for each subject that has new entries, a new row or both.
func (w *saver) journals(view memtable.View, sealed int) indexdelta.Records {
	rows := slices.AppendSeq(spareRows.Get(view.Table.Keys(shard.SubjectTable)), view.Table.Rows(shard.SubjectTable))
	defer func(all []memtable.Row) {
		clear(all)
		spareRows.Put(all)
	}(rows)
	for i := range rows {
		rows[i].Key, _ = shard.SubjectOf(rows[i].Key)
	}
	w.spots = spareSpots.Get(view.Count() - sealed)[:view.Count()-sealed]
	w.sealed = uint32(sealed)
	w.records = spareRecords.Get(usualAmendmentBytes * max(view.Table.Subjects(), len(rows)))
	for subject, journal := range view.Journals(sealed, view.Count()) {
		var row *memtable.Row
		for ; len(rows) > 0 && bytes.Compare(rows[0].Key, subject) <= 0; rows = rows[1:] {
			if bytes.Equal(rows[0].Key, subject) {
				row = &rows[0]
			} else {
				w.amend(rows[0].Key, &rows[0], memtable.Journal{})
			}
		}
		w.amend(subject, row, journal)
	}
	for i := range rows {
		w.amend(rows[i].Key, &rows[i], memtable.Journal{})
	}
	defer spareRecords.Put(w.records)
	return slices.Clone(w.records)
}

func (w *saver) amend(subject []byte, row *memtable.Row, journal memtable.Journal) {
	a := &w.amendment
	*a = amendment{head: head{stretch: stretch{chunks: a.chunks[:0]}}}
	if row != nil {
		a.row, a.setsRow = row.Value, true
	}
	if last := &journal.LastSkipped; journal.Skipped > 0 {
		a.hash = last.Hash
		a.restart(last.Position - journal.Skipped)
		a.add(chunk{entries: journal.Skipped}) // Its place is before the front, so readers look in the segments.
	} else if len(journal.Links) > 0 {
		a.restart(journal.Links[0].Position - 1)
	}
	if len(journal.Links) > 0 {
		w.extend(&a.head, subject, journal.Links, journal.Ranks)
	}
	w.value = a.encode(w.value[:0])
	w.records = w.records.Add(subject, w.value)
}

func (w *saver) extend(h *head, subject []byte, links []shard.Link, ranks []uint32) {
	h.hash = links[len(links)-1].Hash
	for len(links) > 0 {
		place, count := w.entryLog.Add(subject, links)
		h.add(chunk{place, uint64(count)})
		for i, rank := range ranks[:count] {
			w.spots[rank-w.sealed] = entrylog.Spot{Place: place, Index: i}
		}
		links, ranks = links[count:], ranks[count:]
	}
}

// runs writes the rows that pile up, as a run for each group, and returns the shard's runs with those.
// Each run has tables of its own, which overlap none of Pebble's and so are never merged there.
func (w *saver) runs(set tier.Set, table *memtable.Table, discards []memtable.Span) tier.Set {
	for _, discarded := range discards {
		var spans []pebble.KeyRange
		set, spans = set.Without(discarded.From, discarded.To)
		w.discarded = append(append(w.discarded, spans...), pebble.KeyRange{Start: w.old.rowKey(nil, discarded.From), End: w.old.rowKey(nil, discarded.To)})
	}
	var name string
	var run *tier.Writer
	finish := func() {
		if run != nil {
			set = set.With(name, run.Finish())
			w.draft.endTable()
		}
	}
	for _, letter := range []byte(shard.LastingTables) {
		for row := range table.Rows(letter) {
			group := shard.GroupOf(row.Key)
			if group == nil {
				w.lanes = append(w.lanes, row)
				continue
			}
			if string(group) != name {
				finish()
				name = string(group)
				run = set.NewWriter(name, lookedUp(table, name), w.draft.set)
			}
			run.Add(tier.Row(row))
		}
	}
	finish()
	return set
}

// lookedUp is the most keys that the filter of a group's next run may have to take.
func lookedUp(table *memtable.Table, group string) (keys int) {
	for _, prefix := range shard.Prefixes(group) {
		if shard.LookedUp([]byte(prefix)) {
			keys += table.Keys(prefix[0])
		}
	}
	return keys
}

// plainRows yields, in order, the rows that go neither in a head nor in a run.
func (w *saver) plainRows(table *memtable.Table) iter.Seq[memtable.Row] {
	return func(yield func(memtable.Row) bool) {
		for letter := range byte(0xff) {
			rows := table.Rows(letter)
			switch {
			case len(w.lanes) > 0 && w.lanes[0].Key[0] == letter:
				rows = slices.Values(w.lanes)
			case letter == shard.SubjectTable, strings.IndexByte(shard.LastingTables, letter) >= 0:
				continue
			}
			for row := range rows {
				if !yield(row) {
					return
				}
			}
		}
	}
}

func (w *saver) rows(table *memtable.Table) (err error) {
	stored, err := w.old.store.db.NewIter(&pebble.IterOptions{LowerBound: rowArea.of(nil, w.shard), UpperBound: (rowArea + 1).of(nil, w.shard)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stored.Close()) }()
	var letter byte
	w.growth = make(map[byte]int)
	for row := range w.plainRows(table) {
		w.key = w.old.rowKey(w.key[:0], row.Key)
		if !row.Deleted {
			w.draft.set(w.key, row.Value)
			w.growth[row.Key[0]]++
			continue
		}
		if shard.DeletesOnlyStoredRows(row.Key[0]) {
			w.draft.delete(w.key)
			w.growth[row.Key[0]]--
			continue
		}
		if row.Key[0] != letter {
			letter = row.Key[0]
			stored.SeekGE(w.key)
		}
		// Most rows of a queue come and go between two checkpoints, and need leave no trace.
		if _, err := advance(stored, w.key); err != nil {
			return err
		}
		if stored.Valid() && bytes.Equal(stored.Key(), w.key) {
			w.draft.delete(w.key)
			w.growth[row.Key[0]]--
		}
	}
	return nil
}
