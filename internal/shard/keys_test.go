package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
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
