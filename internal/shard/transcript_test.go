package shard_test

import (
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

// test/release/record copies this file into a release's source, so it must compile there too.

// transcript is a log, with what a release made of it.
type transcript struct {
	Name    string
	Batches [][]byte
	Effects []effect
}

// effect is what one batch did.
type effect struct {
	// Results are encoded, without the wording of their refusals.
	Results [][]byte
	// State sums up every row and journal entry.
	State uint64
}

// summedTables keeps a sum of its contents that does not depend on the order of writes.
type summedTables struct {
	*memory
	sum uint64
}

func sumOf(key, value []byte) uint64 { return xxhash.Sum64(key) * (xxhash.Sum64(value) | 1) }

func (s *summedTables) forget(key []byte) {
	if value, found, _ := s.Get(key); found {
		s.sum -= sumOf(key, value)
	}
}

func (s *summedTables) Put(key, value []byte) {
	s.forget(key)
	s.sum += sumOf(key, value)
	s.memory.Put(key, value)
}

func (s *summedTables) Insert(key, value []byte) {
	if _, found, _ := s.Get(key); found {
		panic("a key was inserted that has a row")
	}
	s.Put(key, value)
}

func (s *summedTables) Delete(key []byte) {
	s.forget(key)
	s.memory.Delete(key)
}

func (s *summedTables) Append(subject string, link shard.Link) {
	s.sum += sumOf([]byte(subject), link.Hash[:])
	s.memory.Append(subject, link)
}

// replay applies a log to an empty shard.
func replay(t testing.TB, batches [][]byte, each func(index int, batch *pb.Batch, got effect)) {
	tables := &summedTables{memory: newMemory()}
	machine, err := shard.Open(tables)
	require.NoError(t, err)
	for i, encoded := range batches {
		batch := new(pb.Batch)
		require.NoError(t, batch.UnmarshalVT(encoded))
		applied, err := machine.Apply(tables, []*pb.Batch{batch}, 1<<20)
		require.NoError(t, err)
		got := effect{State: tables.sum}
		for _, result := range applied.Results[0] {
			result = result.CloneVT()
			if result.Refusal != nil {
				result.Refusal.Reason = ""
			}
			if result.Receipt.GetRefusal() != nil {
				result.Receipt.Refusal.Reason = ""
			}
			got.Results = append(got.Results, pb.Encode(result))
		}
		each(i, batch, got)
	}
}
