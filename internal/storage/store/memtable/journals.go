package memtable

import (
	"iter"

	"github.com/tessel-freight/tessel/internal/platform/prefetch"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Journal is one subject's entries in a table.
type Journal struct {
	// Skipped counts those that come before Links. LastSkipped is the newest of them.
	Skipped     uint64
	LastSkipped shard.Link
	Links       []shard.Link
	// Ranks says for each link how many of the table's entries were saved before it.
	Ranks []uint32
}

// Subjects is how many subjects have entries in the table, which must have stopped changing.
func (t *Table) Subjects() int { return t.entries.newest.Len() }

// EntryBytes is about the size of the view's entries, with their hashes.
func (v View) EntryBytes() int64 { return v.entryBytes }

// Journals yields each subject, in order, with its part of the view's first count entries, which is good until the next.
// It skips the view's first skip entries, at little cost.
func (v View) Journals(skip, count int) iter.Seq2[[]byte, Journal] {
	return func(yield func([]byte, Journal) bool) {
		if count == 0 {
			return
		}
		_, h := v.history(&v.Table.entries)
		h.writes = h.writes[:count]
		skipped := spareIndexes.Zeros(skip + 1)
		defer spareIndexes.Put(skipped)
		ranks := h.bySubject(skipped)
		defer spareIndexes.Put(ranks)
		var j Journal
		for i, rank := range ranks {
			prefetch.Value(&h.writes[ranks[min(i+2*ahead, len(ranks)-1)]])
			soon := ranks[min(i+ahead, len(ranks)-1)]
			h.blocks.expectEntry(&h.writes[soon], int(soon) >= skip)
			w := &h.writes[rank]
			if int(rank) < skip {
				j.Skipped, j.LastSkipped = uint64(skipped[w.first]), h.blocks.link(w)
			} else {
				j.Links = append(j.Links, h.blocks.link(w))
			}
			if i+1 < len(ranks) && h.writes[ranks[i+1]].first == w.first {
				continue
			}
			if j.Ranks = ranks[i+1-len(j.Links) : i+1]; !yield(h.blocks.key(w), j) {
				return
			}
			j.Skipped, j.Links = 0, j.Links[:0]
		}
	}
}

// bySubject returns the ranks of entries, by subject and then by position. Only the subjects are sorted, and the entries are counted into place.
//
// Of the first len(skipped)-1 entries it lists only each subject's last, and counts them all in skipped, under that subject's first write.
func (h history) bySubject(skipped []uint32) []uint32 {
	skip := len(skipped) - 1
	var firsts []number
	places := spareIndexes.Zeros(len(h.writes) + 1)
	defer spareIndexes.Put(places)
	for i := range h.writes {
		w := &h.writes[i]
		if w.previous == 0 {
			firsts = append(firsts, w.first)
		}
		if i < skip {
			skipped[w.first]++
			places[w.first] = 1
		} else {
			places[w.first]++
		}
	}
	next := uint32(0)
	for _, first := range h.byKey(firsts) {
		places[first], next = next, next+places[first]
	}
	ranks := spareIndexes.Get(int(next))[:next]
	for i := range h.writes[:skip] {
		ranks[places[h.writes[i].first]] = uint32(i)
	}
	for _, first := range firsts {
		if int(first) <= skip {
			places[first]++
		}
	}
	for i := skip; i < len(h.writes); i++ {
		place := &places[h.writes[i].first]
		ranks[*place] = uint32(i)
		*place++
	}
	return ranks
}
