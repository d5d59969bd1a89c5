package store

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// still is the database as it was at one moment, for any number of readers.
type still struct {
	mu   sync.Mutex
	iter *pebble.Iterator
}

func (s *still) newIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.iter.Clone(pebble.CloneOptions{IterOptions: options})
}

// ingest takes a checkpoint's draft in. Pebble drops a replaced span a moment before it
// shows what replaces it, so meanwhile the shard's readers get the database as it was.
func (s *Shard) ingest(d *draft, replaced pebble.KeyRange) error {
	if !replaced.Valid() {
		return d.ingest(replaced)
	}
	iter, err := s.store.db.NewIter(nil)
	if err != nil {
		return errors.Join(err, d.abandon())
	}
	s.change(func(next *state) { next.still = &still{iter: iter} })
	if err = d.ingest(replaced); err != nil {
		// Before any reader can come upon what is left.
		err = s.fail(err)
	}
	s.change(func(next *state) { next.still = nil })
	return errors.Join(err, iter.Close())
}
