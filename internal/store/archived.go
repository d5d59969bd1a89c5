package store

import "github.com/tessel-freight/tessel/internal/shard"

// Archived is shard.Archived.
func (s *Shard) Archived() (uint64, error) { return read(s, shard.Archived) }
