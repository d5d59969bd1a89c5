package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// A tractor of version 5 takes it so.
func TestALateAnswerThatATractorTakesForNoNewsStillContradicts(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, firstBoot, plain("c"), st.Release("c")))
	r.ok(r.change(job, st.Doubt("c"), st.Settle("c", fulfilled, tesselv1.Basis_LOOKUP)))
	answer := &tesselv1.Report{Commitment: "c", Release: r.commitment("c").Release, Outcome: &tesselv1.Report_Settled{Settled: &tesselv1.Settlement{State: cancelled, Basis: byReport}}}
	r.ok(&pb.Command{Command: &pb.Command_Post{Post: &pb.Post{Subject: job, Item: &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Report{Report: answer}}}}})
	r.ok(r.step(job, &entry{Takes: r.inbox(job)[0].Sequence}))
	require.Equal(t, cancelled, r.commitment("c").Contradiction.GetState())
}
