package entrylog

import (
	"encoding/binary"
	"fmt"

	"github.com/tessel-freight/tessel/internal/shard"
)

// OrderEntries is the most entries that one order chunk lists.
const OrderEntries = 2048

// Spot says where an entry is: in which chunk, and after how many others there.
type Spot struct {
	Place
	Index int
}

// AddOrder writes an order chunk, which lists where the shard's entries are from
// number first on. It is named like a chunk of the subject "". Each spot is three
// varints: how far back its chunk starts, that chunk's size, and the index.
func (w *Writer) AddOrder(first uint64, spots []Spot) Place {
	at, start := w.End(), len(w.pending)
	c := appendName(append(w.pending, make([]byte, headerBytes)...), "", first)
	for _, spot := range spots {
		c = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(c, uint64(at-spot.At)), uint64(spot.Size)), uint64(spot.Index))
	}
	Chunk(c[start:]).seal()
	w.pending = c
	w.writeIfFull()
	return Place{at, len(c) - start}
}

// ReadOrder returns the spots of an order chunk, which must list count entries from number first on.
func (t *EntryLog) ReadOrder(place Place, first uint64, count int) ([]Spot, error) {
	c, err := t.Read(place, nil)
	if err != nil {
		return nil, err
	}
	listed := c.Entries()
	spots, rest := make([]Spot, 0, min(count, OrderEntries)), listed.rest
	sound := len(listed.Subject) == 0 && listed.next == first
	next := func(most int64) int64 {
		number, n := binary.Uvarint(rest)
		if sound = sound && n > 0 && number <= uint64(most); sound {
			rest = rest[n:]
		}
		return int64(number)
	}
	for sound && len(rest) > 0 {
		spots = append(spots, Spot{Place{place.At - next(place.At), int(next(MaxChunkBytes))}, int(next(chunkBytes))})
	}
	if !sound || len(spots) != count {
		return nil, fmt.Errorf("%w: another chunk is where the order from entry %d on should be", shard.ErrDamaged, first)
	}
	return spots, nil
}

// ExpectSpan has the disk start on all that lies between two offsets before the entry log's end.
func (t *EntryLog) ExpectSpan(from, to int64) {
	for ; from < to; from += pieceBytes {
		t.Expect(Place{from, pieceBytes})
	}
}
