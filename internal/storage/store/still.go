package store

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessel-freight/tessel/internal/storage/store/tier"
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

// ingest takes in a draft that leaves the shard with these runs. Meanwhile its readers get the database as it was.
// Pebble shows a draft's keys only a moment after it has taken them in. By then it has dropped a
// replaced span, and a merge may have dropped the keys' old values.
func (s *Shard) ingest(d *draft, replaced pebble.KeyRange, runs tier.Set) error {
	iter, err := s.store.db.NewIter(nil)
	if err != nil {
		return errors.Join(err, d.abandon())
	}
	s.change(func(next *state) { next.still = &still{iter: iter} })
	if err = d.ingest(replaced); err == nil {
		err = s.measure()
	}
	if err != nil {
		// Before any reader can come upon what is left.
		err = s.fail(err)
	}
	s.change(func(next *state) { next.still, next.runs = nil, runs })
	s.store.mergeDue.Ring()
	return errors.Join(err, iter.Close())
}
