package store

import (
	"encoding/binary"
	"fmt"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/shard"
)

const hashBytes = len(chain.Hash{})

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
		*h = head{stretch: stretch{chunks: h.chunks[:0]}}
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

// amendment is what one checkpoint did to a head. Its stretch has only the new chunks, and may be empty.
type amendment struct {
	head
	setsRow bool
}

func (a *amendment) encode(dst []byte) []byte {
	flag := byte(0)
	if a.setsRow {
		flag = 1
	}
	return a.head.encode(append(dst, flag))
}

func (a *amendment) decode(value []byte) error {
	if len(value) < 2 || value[0] > 1 {
		return errBadStretch
	}
	a.setsRow = value[0] == 1
	return a.head.decode(value[1:])
}

// amend brings a head up to date with amendments, the oldest first, which are decoded into a.
// It passes over entries that the head has, since a reader may find the database ahead of its slips.
func (h *head) amend(amendments [][]byte, a *amendment) error {
	for _, encoded := range amendments {
		if err := a.decode(encoded); err != nil {
			return err
		}
		if a.setsRow {
			h.row = a.row
		}
		switch {
		case a.last <= h.last:
		case a.after == h.last:
			h.hash, h.last, h.chunks = a.hash, a.last, append(h.chunks, a.chunks...)
		default:
			return fmt.Errorf("%w: entry %d would follow entry %d", shard.ErrDamaged, a.after+1, h.last)
		}
	}
	return nil
}
