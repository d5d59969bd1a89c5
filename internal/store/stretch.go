package store

import (
	"encoding/binary"
	"fmt"

	"github.com/tessel-freight/tessel/internal/chain"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/store/tape"
)

// stretchChunks is how many chunks one row of the index lists.
const stretchChunks = 16

const hashBytes = len(chain.Hash{})

// stretch says where some consecutive entries of a subject are. The newest one is
// kept in the subject's head, so a checkpoint adds a row only when that is full.
type stretch struct {
	// Its entries are those after one position, through another.
	after, last uint64
	count       int
	chunks      [stretchChunks]chunk
}

type chunk struct {
	tape.Place
	entries uint64
}

func (s *stretch) add(c chunk) {
	s.chunks[s.count] = c
	s.count, s.last = s.count+1, s.last+c.entries
}

// restart empties the stretch, to list the entries that follow it.
func (s *stretch) restart() { s.after, s.count = s.last, 0 }

func (s *stretch) encode(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, s.after)
	end := int64(0)
	for _, c := range s.chunks[:s.count] {
		dst = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(c.At-end)), uint64(c.Size)), c.entries)
		end = c.At + int64(c.Size)
	}
	return dst
}

var errBadStretch = fmt.Errorf("%w: a row of the journal's index cannot be read", shard.ErrDamaged)

func (s *stretch) decode(value []byte) error {
	sound := true
	next := func() uint64 {
		number, n := binary.Uvarint(value)
		if sound = sound && n > 0 && number < 1<<62; sound {
			value = value[n:]
		}
		return number
	}
	s.last = next()
	s.restart()
	for end := int64(0); sound && len(value) > 0 && s.count < stretchChunks; {
		place := tape.Place{At: end + int64(next()), Size: int(next())}
		s.add(chunk{place, next()})
		end = place.At + int64(place.Size)
	}
	if !sound || len(value) > 0 {
		return errBadStretch
	}
	return nil
}

// head is the end of a subject's journal on disk, and its row, so that one lookup finds both.
type head struct {
	hash chain.Hash
	row  []byte
	stretch
}

func (h *head) encode(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, h.hash[:]...), uint64(len(h.row)))
	return h.stretch.encode(append(dst, h.row...))
}

// decode takes nil for a subject without a head. The row points into value.
func (h *head) decode(value []byte) error {
	if value == nil {
		h.hash, h.row, h.after, h.last, h.count = chain.Hash{}, nil, 0, 0, 0
		return nil
	}
	var row [1][]byte
	rest, err := cutFields(value[min(hashBytes, len(value)):], row[:])
	if err != nil {
		return errBadStretch
	}
	h.hash, h.row = chain.Hash(value), row[0]
	return h.stretch.decode(rest)
}

func stretchKey[S string | []byte](id uint32, subject S, last uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(stretchArea.of(nil, id), subject...), 0), last)
}
