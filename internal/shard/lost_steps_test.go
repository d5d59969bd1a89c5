package shard_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// creditsHandBackAfterDamage uploads a tractor's third step. The second, which its spool has lost, may have released the commitment again.
func (r *rig) creditsHandBackAfterDamage(releasedAt uint64) bool {
	handBack := st.HandBack("c")
	handBack.ReleasedAt = releasedAt
	third := pb.Encode(&entry{Position: 3, Run: firstBoot, Epoch: 1, Commitments: changes{handBack}})
	upload := &pb.Upload{Subject: job, PreviousHash: make([]byte, len(chain.Hash{})), Entries: [][]byte{third}, Anchored: true}
	require.True(r, r.apply(st.Batch(r.clock, r.wall, &pb.Command{Command: &pb.Command_Upload{Upload: upload}}))[0].Listed)
	return slices.ContainsFunc(r.inbox(job), func(item *tesselv1.InboxItem) bool { return item.GetReport().GetUnstarted() })
}

func TestAHandBackThatFollowsADamagedStepProvesNothing(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, firstBoot, plain("c"), st.Release("c")))
	require.False(t, r.creditsHandBackAfterDamage(2))
}

func TestAHandBackThatFollowsADamagedStepProvesNothingAfterATakeover(t *testing.T) {
	// The saved release is at position 1. A tractor of version 6 names none.
	for releasedAt, counts := range []bool{false, true, false} {
		r := newRig(t)
		r.ok(r.begin(job, firstBoot, plain("c"), st.Release("c")))
		r.ok(st.Fence(firstBoot, true))
		r.ok(r.begin(job, runB))
		require.Equal(t, counts, r.creditsHandBackAfterDamage(uint64(releasedAt)), "it names %d", releasedAt)
	}
}
