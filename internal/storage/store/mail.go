package store

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Untold is shard.Untold.
func (s *Shard) Untold(after *tesselv1.RefusedMessage) ([]*tesselv1.RefusedMessage, error) {
	return read(s, func(r shard.Reader) ([]*tesselv1.RefusedMessage, error) { return shard.Untold(r, after) })
}

// DroppingKinds is shard.DroppingKinds.
func (s *Shard) DroppingKinds() ([]string, error) { return read(s, shard.DroppingKinds) }
