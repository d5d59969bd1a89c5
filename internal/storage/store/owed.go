package store

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/internal/shard"
)

// Owed counts the shard's unsettled commitments.
func (s *Shard) Owed(now time.Time) (shard.Owed, error) {
	return read(s, func(r shard.Reader) (shard.Owed, error) { return shard.Count(r, timestamppb.New(now)) })
}
