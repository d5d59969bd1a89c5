package store

import "github.com/tessel-freight/tessel/internal/shard"

// OtherSites is shard.OtherSites.
func (s *Shard) OtherSites() (map[string]uint64, error) { return read(s, shard.OtherSites) }

// KnownForcings is shard.KnownForcings.
func (s *Shard) KnownForcings() (map[string][]uint64, error) { return read(s, shard.KnownForcings) }
