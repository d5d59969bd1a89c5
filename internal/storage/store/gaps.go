package store

import (
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Gaps is shard.Gaps.
func (s *Shard) Gaps(after shard.Queue) (gaps []shard.Gap, last shard.Queue, err error) {
	gaps, err = read(s, func(r shard.Reader) (found []shard.Gap, err error) {
		found, last, err = shard.Gaps(r, after)
		return found, err
	})
	return gaps, last, err
}

// Returns is shard.Returns.
func (s *Shard) Returns(envelope *pb.OutboxItems, after *pb.OutboxItem) ([]*pb.OutboxItem, error) {
	return read(s, func(r shard.Reader) ([]*pb.OutboxItem, error) { return shard.Returns(r, envelope, after) })
}

// Unsearched is shard.Unsearched.
func (s *Shard) Unsearched(site, after string) (shard.SearchPage, error) {
	return read(s, func(r shard.Reader) (shard.SearchPage, error) { return shard.Unsearched(r, site, after) })
}

// Reclaimed is shard.Reclaimed.
func (s *Shard) Reclaimed() (uint64, error) { return read(s, shard.Reclaimed) }

// Upgraded is shard.Upgraded.
func (s *Shard) Upgraded() (bool, error) { return read(s, shard.Upgraded) }
