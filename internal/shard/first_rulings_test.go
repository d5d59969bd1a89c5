package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func (r *rig) toldTo(tractor uint32) *tesselv1.Commitment {
	return r.Query(&pb.Query{Query: &pb.Query_Base{Base: &pb.GetBase{Subject: job, Version: tractor}}}).GetBase().Image.Commitments[0]
}

// actAsFirstRelease takes the subject up and empties its inbox, with the steps that the first release writes for what it is told.
func (r *rig) actAsFirstRelease(t *testing.T) {
	c := r.toldTo(0)
	r.ok(r.begin(job, firstBoot))
	require.False(t, c.State == open && c.Release == nil, "it would start the action before it reads its inbox")
	if c.State != open && !c.AwaitingKey {
		require.Equal(t, c.State, r.commitment("c").State, "it would check the commitment, and the step with the answer would be rejected")
	}
	for _, item := range r.inbox(job) {
		switch ruling := item.GetRuling(); {
		case ruling != nil && c.State == tesselv1.CommitmentState_IN_DOUBT:
			c.State = ruling.Settlement.State
			r.ok(r.take(job, &st.Change{Id: "c", Change: &tesselv1.CommitmentChange_Settle{Settle: ruling.Settlement}}))
		case c.State == open && item.GetRunEnded() != nil:
			c.State = tesselv1.CommitmentState_IN_DOUBT
			r.ok(r.take(job, st.Doubt("c")))
		default:
			r.ok(r.take(job))
		}
	}
}

func TestATractorOfTheFirstReleaseAppliesARulingThatWaits(t *testing.T) {
	const done = tesselv1.CommitmentState_FULFILLED
	rule := func(r *rig) { r.ok(st.Rule(job, "c", done)) }
	crash := func(r *rig) { r.ok(st.Fence(runA, true)) }
	leaveDoubt := func(repeat tesselv1.Repeat, changes ...*st.Change) func(*rig) {
		return func(r *rig) {
			unknownOutcome(&tesselv1.Promise{Repeat: repeat})(r)
			rule(r)
			r.ok(r.change(job, changes...))
		}
	}
	for name, history := range map[string][]func(*rig){
		"a fresh key and a move":     {leaveDoubt(0, freshKey(1)), func(r *rig) { r.ok(r.handOver("tractor")) }},
		"a fresh key and a crash":    {leaveDoubt(0, freshKey(1)), crash},
		"a new release and a crash":  {leaveDoubt(0, freshKey(1), st.Release("c")), crash},
		"a repeat and a crash":       {leaveDoubt(tesselv1.Repeat_HARMLESS, st.Release("c")), crash},
		"still in doubt":             {unknownOutcome(&tesselv1.Promise{}), rule, crash},
		"in doubt again, by a crash": {unknownOutcome(&tesselv1.Promise{}), func(r *rig) { r.ok(r.change(job, freshKey(1), st.Release("c"))) }, crash, rule},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for _, happen := range history {
				happen(r)
			}
			require.Equal(t, r.Query(st.Load(job)).GetImage().Commitments[0].State, r.toldTo(version.Current).State)
			r.actAsFirstRelease(t)
			require.Equal(t, done, r.commitment("c").State)
			require.Equal(t, tesselv1.Basis_RULING, r.commitment("c").Settlement.Basis)
		})
	}
}

func TestATractorOfTheFirstReleaseGoesOnWithWhatLeftDoubtWithNoRuling(t *testing.T) {
	r := newRig(t)
	unknownOutcome(&tesselv1.Promise{})(r)
	r.ok(r.change(job, freshKey(1)))
	require.Equal(t, open, r.toldTo(0).State)
	require.False(t, r.toldTo(0).AwaitingKey)
}
