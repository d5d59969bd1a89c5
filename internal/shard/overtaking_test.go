package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestNoServerEndsAReleaseAheadOfItsReport(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, st.Open("c", &tesselv1.Promise{Action: "act", Repeat: tesselv1.Repeat_HARMLESS}), longRelease()))
	failed := r.outside(cancelled)
	r.ok(posted(commitment.FromOutside("c", failed)))
	r.refused(refusal.Unavailable, r.change(job, st.Settle("c", fulfilled, tesselv1.Basis_REPORT)))
	r.refused(refusal.Unavailable, r.change(job, st.HandBack("c")))
	r.ok(r.change(job, st.Doubt("c")))
	r.refused(refusal.Unavailable, r.change(job, longRelease()))
	r.refused(refusal.Unavailable, r.change(job, commitment.OnEvidence(r.commitment("c"), &tesselv1.Settlement{State: cancelled, Basis: tesselv1.Basis_LOOKUP})))
	r.ok(r.take(job, commitment.OnOutsideReport(r.commitment("c"), failed, commitment.KnowsLongActions)))
}

func TestATractorsStepFreesNoKeyAheadOfAReport(t *testing.T) {
	for reported, unclaims := range map[bool]int{false: 1, true: 0} {
		r := newRig(t)
		r.ok(r.begin(job, firstBoot, keyed("c", "k")))
		r.carry()
		r.ok(r.take(job, commitment.GrantKey("c"), longRelease()))
		if reported {
			r.ok(posted(commitment.FromOutside("c", r.outside(tesselv1.CommitmentState_OPEN))))
		}
		r.ok(r.change(job, st.Settle("c", cancelled, tesselv1.Basis_REPORT)))
		require.Len(t, r.fronts(), unclaims)
	}
}

func TestATractorCallsNoMoreAheadOfAReport(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, firstBoot, st.Open("c", &tesselv1.Promise{Action: "act", Repeat: tesselv1.Repeat_HARMLESS}), longRelease()))
	r.ok(posted(commitment.FromOutside("c", r.outside(cancelled))))
	r.ok(r.change(job, st.Doubt("c")))
	r.ok(r.change(job, longRelease()))
	confirm := &pb.Confirm{Run: firstBoot, Subject: job, Commitment: "c", ReleasedAt: r.commitment("c").Release.Position}
	r.refused(refusal.WrongState, &pb.Command{Command: &pb.Command_Confirm{Confirm: confirm}})
	r.ok(r.take(job))
	r.ok(&pb.Command{Command: &pb.Command_Confirm{Confirm: confirm}})
}
