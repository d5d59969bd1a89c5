package store

import (
	"bytes"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

// The log has the leader's reading of the sealed keys, so that a replica without their files can apply it. One that has them
// reads them too, and goes by its own reading. Replicas then differ only if one has misread, and their trails show which.

// withOwnReadings leaves its argument as it was.
func (s *Shard) withOwnReadings(now *state, batches []*pb.Batch) []*pb.Batch {
	for i, batch := range batches {
		if now.generations.Sealed == 0 || !shard.ChecksReadings(batch.GetFormat()) {
			continue
		}
		if own := s.withOwnRows(now, s.withOwnFindings(now, batch)); own != batch {
			s.store.config.Log.Error("this replica reads the sealed keys otherwise than its leader did; a used key may have been granted", "shard", s.id)
			batches = slices.Clone(batches)
			batches[i] = own
		}
	}
	return batches
}

// withOwnFindings may be behind a seal in the same call of Apply. What is in no generation is in none of the earlier ones.
func (s *Shard) withOwnFindings(now *state, batch *pb.Batch) *pb.Batch {
	for i, logged := range batch.Findings {
		if g := now.generations; logged.CutId != g.SealedID && logged.CutId != g.CutID || int(logged.Command) >= len(batch.Commands) {
			continue
		}
		keys := s.store.sealed.Keys(Near, now.keys)
		own := now.generations.Find(batch.Commands[logged.Command], func(key []byte) bool { return !keys.Listed(key) })
		missed := slices.DeleteFunc(own.Except, func(claim uint32) bool {
			_, excepted := slices.BinarySearch(logged.Except, claim)
			return excepted
		})
		if len(missed) > 0 {
			batch = batch.CloneVT()
			batch.Findings[i].Except = slices.Sorted(slices.Values(append(missed, logged.Except...)))
		}
	}
	return batch
}

func (s *Shard) withOwnRows(now *state, batch *pb.Batch) *pb.Batch {
	for i, logged := range batch.Excerpts {
		if len(logged.Row) == 0 || logged.First != now.generations.SealedID {
			continue
		}
		if own, err := s.store.sealed.Keys(Near, now.keys).SealedRow(logged.Row); err == nil && !bytes.Equal(own, logged.Entry) {
			batch = batch.CloneVT()
			batch.Excerpts[i].Entry = own
		}
	}
	return batch
}
