package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestAfterADoubtOnlyARefusalOfItsOneCallFreesAKey(t *testing.T) {
	settled := func(state tesselv1.CommitmentState, basis tesselv1.Basis) func(*rig) {
		return func(r *rig) { r.ok(r.change(job, st.Settle("c", state, basis))) }
	}
	for name, test := range map[string]struct {
		repeat tesselv1.Repeat
		end    func(*rig)
		free   bool
	}{
		"refused":   {end: settled(cancelled, byReport), free: true},
		"fulfilled": {end: settled(fulfilled, byReport)},
		"looked up": {end: settled(cancelled, tesselv1.Basis_LOOKUP)},
		"closed":    {end: settled(cancelled, tesselv1.Basis_KEY_CLOSED)},
		"ruled": {end: func(r *rig) {
			r.ok(st.Rule(job, "c", cancelled))
			r.ok(r.take(job, st.Settle("c", cancelled, byRuling)))
		}},
		"a repeat was refused": {repeat: tesselv1.Repeat_HARMLESS, end: func(r *rig) {
			r.ok(r.change(job, st.Release("c"), st.Settle("c", cancelled, byReport)))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			unknownOutcome(&tesselv1.Promise{Key: "k", Repeat: test.repeat})(r)
			test.end(r)
			r.carry()
			r.ok(r.begin(other, runB, keyed("d", "k")))
			r.carry()
			require.Equal(t, test.free, r.inbox(other)[0].GetVerdict().Granted)
		})
	}
}

func (r *rig) verdict(subject, id string) *tesselv1.KeyVerdict {
	for _, item := range r.inbox(subject) {
		if item.GetVerdict().GetCommitment() == id {
			return item.GetVerdict()
		}
	}
	return nil
}

func holding(r *rig) {
	claiming(r)
	r.carry()
	r.ok(r.take(job, st.Grant("c")))
}

func TestAClaimThatOvertakesTheHoldersUnclaimGetsTheKey(t *testing.T) {
	r := newRig(t)
	holding(r)
	r.ok(r.change(job, st.Release("c"), st.Settle("c", cancelled, byReport)))
	r.ok(r.begin(other, runB, keyed("d", "k")))
	r.deliver(r.fronts()[1])
	require.True(t, r.verdict(other, "d").Granted)

	r.carry()
	r.ok(r.change(job, keyed("e", "k")))
	r.carry()
	require.Equal(t, "d", r.verdict(job, "e").HolderCommitment, "the late unclaim freed the key again")
}

func TestAStepMayOweAKeyBeforeItCancelsTheHolder(t *testing.T) {
	r := newRig(t)
	holding(r)
	r.ok(r.change(job, keyed("d", "k"), st.Settle("c", cancelled, unstarted)))
	r.carry()
	require.True(t, r.verdict(job, "d").Granted)
}

func TestAClaimWaitsWhileItsHolderIsBeingCancelled(t *testing.T) {
	for basis, free := range map[tesselv1.Basis]bool{unstarted: true, byReport: false} {
		r := newRig(t)
		holding(r)
		r.ok(r.change(job, st.Release("c"), keyed("d", "k"), st.CancelRequested("c")))
		r.ok(r.begin(other, runB, keyed("e", "k")))
		r.deliver(r.fronts()[1])
		require.False(t, r.verdict(other, "e").Granted, "another subject does not wait")
		require.Nil(t, shard.DeliverHere(r.fronts()[0], r.do, r.Query))
		r.ok(r.change(job, st.Settle("c", map[bool]tesselv1.CommitmentState{true: cancelled, false: fulfilled}[free], basis)))
		r.carry()
		require.Equal(t, free, r.verdict(job, "d").Granted)
	}
}

func TestAHoldersWordCountsOnlyWhileItHasTheKey(t *testing.T) {
	r := newRig(t)
	holding(r)
	r.ok(r.begin(other, runB, keyed("d", "k")))
	front := r.fronts()[0]
	holder := r.refused(refusal.Unavailable, st.Deliver(front)).Contested
	front.Holder = r.Query(&pb.Query{Query: &pb.Query_Holder{Holder: holder}}).GetHolder()

	r.ok(r.change(job, st.Settle("c", cancelled, unstarted), keyed("e", "k")))
	r.deliver(r.fronts()[0])
	require.Equal(t, "e", r.refused(refusal.Unavailable, st.Deliver(front)).Contested.Commitment)
	front.Holder.Of.Key = "another"
	r.refused(refusal.Invalid, st.Deliver(front))
}
