package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestAnOvertakenRulingLeavesTheInboxOnlyForTheJournal(t *testing.T) {
	r := newRig(t)
	older := hostOf(firstBoot)
	older.Version = 6
	r.ok(r.step(job, &entry{Run: firstBoot, Begin: &tesselv1.Begin{Host: older}, Commitments: changes{plain("c"), st.Release("c"), st.Doubt("c")}}))
	r.ok(st.Rule(job, "c", tesselv1.CommitmentState_FULFILLED))
	r.ok(r.change(job, st.Settle("c", tesselv1.CommitmentState_FULFILLED, tesselv1.Basis_LOOKUP)))
	r.ok(r.take(job))
	require.Empty(t, r.Query(&pb.Query{Query: &pb.Query_Standing{Standing: &pb.GetStanding{Subject: job}}}).GetStanding().Inbox.Items, "the tractor would drop it")

	r.ok(r.handOver(""))
	r.ok(r.begin(job, runB))
	item := r.inbox(job)[0]
	rulings := []*tesselv1.OvertakenRuling{item.GetOvertakenRuling()}
	r.refused(refusal.WrongState, r.take(job))
	r.refused(refusal.WrongState, r.step(job, &entry{OvertakenRulings: rulings}))
	require.Len(t, r.refused(refusal.WrongState, r.step(job, &entry{Retires: new(tesselv1.Retirement)})).UnrecordedRulings, 1)
	r.ok(r.step(job, &entry{Takes: item.Sequence, OvertakenRulings: rulings}))
	require.Empty(t, r.inbox(job))
}
