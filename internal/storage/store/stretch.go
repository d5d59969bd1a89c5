package store

import (
	"encoding/binary"
	"fmt"

	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/entrylog"
)

// stretchChunks is how many chunks one row of the index lists.
const stretchChunks = 16

// stretch says where some consecutive entries of a subject are. The newest one is
// kept in the subject's head, so the index gains a row only when that is full.
type stretch struct {
	// Its entries are those after one position, through another.
	after, last uint64
	chunks      []chunk
}

type chunk struct {
	entrylog.Place
	entries uint64
}

func (s *stretch) add(c chunk) { s.chunks, s.last = append(s.chunks, c), s.last+c.entries }

// restart empties the stretch, to list the entries after a position.
func (s *stretch) restart(after uint64) { s.after, s.last, s.chunks = after, after, s.chunks[:0] }

// split returns the stretch's first chunks, and the rest.
func (s *stretch) split(count int) (front, rest stretch) {
	last := s.after
	for _, c := range s.chunks[:count] {
		last += c.entries
	}
	return stretch{s.after, last, s.chunks[:count]}, stretch{last, s.last, s.chunks[count:]}
}

// trim drops the chunks before an entry log's start.
func (s *stretch) trim(start int64) {
	freed := 0
	for freed < len(s.chunks) && s.chunks[freed].At < start {
		freed++
	}
	_, *s = s.split(freed)
}

func (s *stretch) encode(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, s.after)
	end := int64(0)
	for _, c := range s.chunks {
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
	s.restart(next())
	for end := int64(0); sound && len(value) > 0; {
		place := entrylog.Place{At: end + int64(next()), Size: int(next())}
		s.add(chunk{place, next()})
		end = place.At + int64(place.Size)
	}
	if !sound {
		return errBadStretch
	}
	return nil
}

func positionKey[S string | []byte](dst []byte, in area, id uint32, subject S, last uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(in.of(dst, id), subject...), 0), last)
}
