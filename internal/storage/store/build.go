package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/entrylog"
	"github.com/tessel-freight/tessel/internal/storage/store/memtable"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// ErrNotOnEntryLog says that some of the entries for a segment were freed, or are not yet applied.
// Or there are none, since another seal was applied after their end had been chosen.
var ErrNotOnEntryLog = errors.New("store: the entries are not in the entry log")

// Build makes the segment of the entries after one number, through another, and returns their sum too.
// The file uses buffer's memory if it can. Now and then it calls pause, with the bytes since the last call, and its error ends it.
func (s *Shard) Build(after, through uint64, buffer []byte, pause func(bytes int) error) (segment.File, segment.Sum, error) {
	return s.build(after, through, true, buffer, pause)
}

// Rebuild is Build without the sum, for a segment whose hash is known.
func (s *Shard) Rebuild(logged segment.Info, buffer []byte, pause func(bytes int) error) (segment.File, error) {
	file, _, err := s.build(logged.After, logged.Through, false, buffer, pause)
	return file, err
}

func (s *Shard) build(after, through uint64, summed bool, buffer []byte, pause func(bytes int) error) (file segment.File, sum segment.Sum, stopped error) {
	now, d, err := s.pin()
	if err != nil {
		return file, sum, err
	}
	defer s.store.leave()
	if through > now.beforeMemory() {
		defer now.eachTable((*memtable.Table).Release)
	} else {
		now.eachTable((*memtable.Table).Release) // A backlog is sealed slowly, and must not hold them.
	}
	sources, err := now.sources(d, after, through)
	if err == nil {
		// Go cannot interrupt the copying of a buffer that grows, so its collector would stop the whole server for that long.
		if room := int(now.sizeOf(after, through, s.store.SegmentBytes())); cap(buffer) < room {
			buffer = make([]byte, 0, room+room/4)
		}
		w, added, size := segment.NewWriter(s.id, after, through, buffer), uint64(0), 0
		w.Unsummed = !summed
		err = merge(sources, func(subject []byte, entries []segment.Entry) bool {
			for _, entry := range entries {
				if entry.Number > after && entry.Number <= through {
					w.Add(subject, entry)
					added++
				}
				if size += len(entry.Hash) + len(entry.Entry); size >= segment.PauseBytes && stopped == nil {
					size, stopped = 0, cmp.Or(context.Cause(s.store.ended), pause(size))
				}
			}
			return stopped == nil
		})
		if file, sum = w.Finish(); err == nil && stopped == nil && added != through-after {
			err = errBadOrder
		}
	}
	if errors.Is(err, ErrNotOnEntryLog) {
		err, stopped = nil, err
	}
	if err := errors.Join(err, d.release()); err != nil {
		return file, sum, s.fail(err)
	}
	return file, sum, stopped
}

// sizeOf estimates the bytes of the entries after one number, through another, for a segment that usually has so many.
func (s *state) sizeOf(after, through uint64, usual int64) int64 {
	if through <= s.beforeActive {
		return usual + usual/4
	}
	return min(s.bytesAfter(after)-s.bytesAfter(through), 2*usual)
}

// entrySource gives the entries of one checkpoint or table, in order of subject and position, some of one subject at a time.
// They are good until visit returns.
type entrySource func(visit func(subject []byte, entries []segment.Entry) bool) error

// sources returns those that have the entries after one number, through another, the oldest first.
func (s *state) sources(d *disk, after, through uint64) (sources []entrySource, _ error) {
	before := s.beforeMemory()
	if after >= through || through > s.count() {
		return nil, ErrNotOnEntryLog
	}
	if last := min(through, before); after < last {
		var spans []span
		if err := d.spans(after, func(whole span) bool {
			spans, sources = append(spans, whole), append(sources, d.entriesOf(whole))
			return whole.last < last
		}); err != nil {
			return nil, err
		}
		if len(spans) == 0 || spans[0].before > after || spans[len(spans)-1].last < last {
			return nil, ErrNotOnEntryLog
		}
	}
	for _, view := range []memtable.View{s.frozen, s.active} {
		last := before + uint64(view.Count())
		if from, to := max(after, before), min(through, last); from < to {
			sources = append(sources, entriesOfTable(view, before, int(from-before), int(to-before)))
		}
		before = last
	}
	return sources, nil
}

func entriesOfTable(view memtable.View, before uint64, skip, count int) entrySource {
	return func(visit func([]byte, []segment.Entry) bool) error {
		var entries []segment.Entry
		for subject, journal := range view.Journals(skip, count) {
			entries = entries[:0]
			for i, link := range journal.Links {
				entries = append(entries, segment.Entry{Link: link, Number: before + 1 + uint64(journal.Ranks[i])})
			}
			if !visit(subject, entries) {
				break
			}
		}
		return nil
	}
}

func (d *disk) entriesOf(whole span) entrySource {
	return func(visit func([]byte, []segment.Entry) bool) error {
		ranks, err := d.ranks(whole)
		if err != nil {
			return err
		}
		var entries []segment.Entry
		failed := d.entryLog.Walk(whole.from, whole.to, func(c entrylog.Chunk) bool {
			chunk := c.Entries()
			for entries = entries[:0]; chunk.More(); ranks = ranks[1:] {
				var link shard.Link
				if link, err = chunk.Next(); err != nil || len(ranks) == 0 {
					err = cmp.Or(err, fmt.Errorf("%w: a checkpoint has more entries than its order lists", shard.ErrDamaged))
					return false
				}
				entries = append(entries, segment.Entry{Link: link, Number: whole.before + 1 + uint64(uint32(ranks[0]))})
			}
			return visit(chunk.Subject, entries)
		})
		return cmp.Or(err, failed)
	}
}

// cursor is a source's next entries.
type cursor struct {
	next    func() ([]byte, []segment.Entry, bool)
	age     int
	subject []byte
	entries []segment.Entry
}

// merge visits the entries of some sources in order of subject and position.
func merge(sources []entrySource, visit func([]byte, []segment.Entry) bool) (err error) {
	// The last of cursors comes next.
	var cursors []*cursor
	advance := func(c *cursor) {
		var more bool
		if c.subject, c.entries, more = c.next(); more {
			at, _ := slices.BinarySearchFunc(cursors, c, func(a, b *cursor) int { return cmp.Or(bytes.Compare(b.subject, a.subject), a.age-b.age) })
			cursors = slices.Insert(cursors, at, c)
		}
	}
	for i, source := range sources {
		next, stop := iter.Pull2(func(yield func([]byte, []segment.Entry) bool) {
			if failed := source(yield); failed != nil {
				err = failed
			}
		})
		defer stop()
		advance(&cursor{next: next, age: len(sources) - i})
	}
	for len(cursors) > 0 && err == nil {
		c := cursors[len(cursors)-1]
		if cursors = cursors[:len(cursors)-1]; !visit(c.subject, c.entries) {
			return nil
		}
		advance(c)
	}
	return err
}

// ranks sorts a checkpoint's order by where each entry is on the entry log. Each has its place in that order in its low half.
func (d *disk) ranks(whole span) ([]uint64, error) {
	ranks := make([]uint64, 0, whole.last-whole.before)
	for _, row := range whole.order {
		spots, err := d.entryLog.ReadOrder(row.Place, whole.before+1+uint64(len(ranks)), row.entries)
		if err != nil {
			return nil, err
		}
		for _, spot := range spots {
			ranks = append(ranks, uint64(spot.At-whole.from)<<32|uint64(len(ranks)))
		}
	}
	slices.Sort(ranks)
	return ranks, nil
}
