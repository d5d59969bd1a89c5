package store

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/tessel-freight/tessel/internal/shard"
)

// The kinds of record in a copy. They say nothing of how the store lays them out.
const (
	rowRecord  = 'r' // key, value
	linkRecord = 'j' // subject, position, hash, entry
)

// copyTitle is the first frame of a copy.
func copyTitle(id uint32, mark Mark) []byte {
	return fmt.Appendf(nil, "tessel format %d shard %d index %d term %d", format, id, mark.Index, mark.Term)
}

// Export streams a copy of the shard as of the mark that it returns, while
// Apply goes on. The caller must close the stream.
func (s *Shard) Export() (Mark, io.ReadCloser, error) {
	s.writing.Lock()
	mark := s.Mark()
	t, err := s.view()
	s.writing.Unlock()
	if err != nil {
		return Mark{}, nil, err
	}
	r, w := io.Pipe()
	unwatch := context.AfterFunc(s.store.ended, func() { w.CloseWithError(context.Cause(s.store.ended)) })
	go func() {
		defer s.release(t)
		defer unwatch()
		w.CloseWithError(s.writeCopy(t, mark, w))
	}()
	return mark, r, nil
}

func (s *Shard) writeCopy(t tables, mark Mark, to io.Writer) error {
	frames := &frameWriter{to: to, payload: copyTitle(s.id, mark)}
	frames.emit()
	err := t.eachRow(func(key, value []byte) bool { return frames.record(rowRecord, key, value) })
	if err == nil {
		var position [positionBytes]byte
		err = t.each(func(subject []byte, link shard.Link) bool {
			binary.BigEndian.PutUint64(position[:], link.Position)
			return frames.record(linkRecord, subject, position[:], link.Hash[:], link.Entry)
		})
	}
	if err != nil {
		return s.store.fail(fmt.Errorf("shard %d: %w", s.id, err))
	}
	return frames.finish()
}
