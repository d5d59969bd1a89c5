package store

import (
	"bytes"
	"context"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// The log has the leader's reading of the sealed keys, so that a replica without their files can apply it. One that has them
// reads them too, and goes by its own reading. Replicas then differ only if one has misread, and their running checksums show which.

// withOwnReadings leaves the batches as they were. unread says that some digests could not be read.
func (s *Shard) withOwnReadings(now *state, batches []*pb.Batch) (_ []*pb.Batch, unread bool) {
	for i, batch := range batches {
		if now.generations.Sealed == 0 || !shard.ChecksReadings(batch.GetFormat()) {
			continue
		}
		if own := s.withOwnRows(now, s.withOwnFindings(now, batch, &unread)); own != batch {
			s.store.config.Log.Error("this replica reads the sealed keys otherwise than its leader did; a used key may have been granted", "shard", s.id)
			batches = slices.Clone(batches)
			batches[i] = own
		}
	}
	return batches, unread
}

// withOwnFindings may be behind a seal in the same call of Apply. What is in no generation is in none of the earlier ones.
func (s *Shard) withOwnFindings(now *state, batch *pb.Batch, unread *bool) *pb.Batch {
	for i, logged := range batch.Findings {
		if g := now.generations; logged.CutId != g.SealedID && logged.CutId != g.CutID || int(logged.Command) >= len(batch.Commands) {
			continue
		}
		if missed := s.missedBy(logged, now, batch, unread); len(missed) > 0 {
			batch = batch.CloneVT()
			batch.Findings[i].Except = slices.Sorted(slices.Values(append(missed, logged.Except...)))
		}
	}
	return batch
}

// missedBy lists the claims that a finding speaks for, and that this replica's digests name.
func (s *Shard) missedBy(logged *pb.Finding, now *state, batch *pb.Batch, unread *bool) []uint32 {
	own, lacked := s.store.sealed.Keys(Near, now.keys).Find(batch.Commands[logged.Command], segment.ProvePresent)
	*unread = *unread || lacked
	return slices.DeleteFunc(own, func(claim uint32) bool {
		_, excepted := slices.BinarySearch(logged.Except, claim)
		return excepted
	})
}

// checksAfterSeal reports whether the findings bear out that followed a seal in the same call of Apply. Its files were not listed before.
func (s *Shard) checksAfterSeal(before, after *state, batches []*pb.Batch) bool {
	sealed := after.generations.Sealed - before.generations.Sealed
	if sealed == 0 {
		return true
	}
	unread := sealed > 1
	for _, batch := range batches {
		for _, logged := range batch.Findings {
			if logged.CutId == after.generations.SealedID && int(logged.Command) < len(batch.Commands) && len(s.missedBy(logged, after, batch, &unread)) > 0 {
				return false
			}
		}
	}
	return !unread
}

// ChecksFindingsAfter is the index after which this replica has checked every batch of claims against its own digests.
func (s *Shard) ChecksFindingsAfter() uint64 { return s.state.Load().checksFindingsAfter }

// MayHold is shard.MayHold. It reads the sealed keys wherever they are.
func (s *Shard) MayHold(ctx context.Context, claimant *pb.KeyHolder) (bool, error) {
	return readWithin(ctx, s, shard.Scope{}, func(tables shard.Reader) (bool, error) { return shard.MayHold(tables, claimant) })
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
