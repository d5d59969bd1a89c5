package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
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

// ruleOnSilence leaves a ruling in a tractor's inbox, and returns the change that applies it.
func (r *rig) ruleOnSilence() *st.Change {
	r.ok(r.begin(job, firstBoot, plain("c"), longRelease(), acceptedUntil(withinMS+1)))
	r.firedBy(withinMS + 1)
	r.ok(r.take(job, st.Doubt("c")))
	ruling := &tesselv1.Ruling{Commitment: "c", Settlement: &tesselv1.Settlement{State: cancelled, Basis: tesselv1.Basis_RULING, By: "kim"}}
	r.ok(st.Post(job, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Ruling{Ruling: ruling}}))
	return commitment.OnRuling(r.commitment("c"), ruling)
}

func (r *rig) postWorking(keptUnixMS int64) {
	working := r.outside(tesselv1.CommitmentState_OPEN)
	working.KeptUnixMs = keptUnixMS
	r.ok(posted(commitment.FromOutside("c", working)))
}

func TestOnlyNewWordOfWorkThatATractorKeptCrossesARuling(t *testing.T) {
	// The first is not kept, and the second is the acceptance that the ruling saw.
	for kept, crosses := range []bool{false, false, true} {
		for _, pending := range []bool{true, false} {
			r := newRig(t)
			applied := r.ruleOnSilence()
			if pending {
				r.postWorking(int64(kept))
			}
			if r.ok(r.take(job, applied)); !pending {
				r.postWorking(int64(kept))
			}
			require.Equal(t, crosses, r.commitment("c").Contradiction != nil, "kept at %d, pending %v", kept, pending)
		}
	}
}

// A tractor of version 5 takes any contradiction for evidence.
func TestAnEndingThatATractorTakesForNoNewsReplacesACrossedRuling(t *testing.T) {
	r := newRig(t)
	applied := r.ruleOnSilence()
	r.ok(r.change(job, acceptedUntil(2*withinMS)))
	r.ok(r.take(job, applied))
	require.Equal(t, tesselv1.CommitmentState_OPEN, r.commitment("c").Contradiction.GetState())
	r.ok(posted(commitment.FromOutside("c", r.outside(fulfilled))))
	r.ok(r.take(job))
	require.Equal(t, fulfilled, r.commitment("c").Contradiction.GetState())
}

func TestAReportedFailureAnswersWordOfWorkThatCrossedARuling(t *testing.T) {
	// The ruling is applied, work is reported under way, and it is reported to have failed.
	for _, order := range []string{"RWF", "RFW", "WRF", "WFR", "FRW"} {
		t.Run(order, func(t *testing.T) {
			r := newRig(t)
			applied := r.ruleOnSilence()
			for _, next := range order {
				switch next {
				case 'R':
					r.ok(r.take(job, applied))
				case 'W':
					r.postWorking(2)
				case 'F':
					r.ok(posted(commitment.FromOutside("c", r.outside(cancelled))))
				}
			}
			for len(r.inbox(job)) > 0 {
				r.ok(r.take(job))
			}
			require.Nil(t, r.commitment("c").Contradiction)
			r.ok(posted(commitment.FromOutside("c", r.outside(fulfilled))))
			r.ok(r.take(job))
			r.ok(posted(commitment.FromOutside("c", r.outside(cancelled))))
			require.Equal(t, fulfilled, r.commitment("c").Contradiction.GetState(), "evidence stays")
		})
	}
}

func TestAnAcceptanceThatIsDatedFarAheadHidesNoWordOfWork(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, firstBoot, plain("c"), longRelease(), acceptedUntil(48*3600_000)))
	r.clock += uint64(commitment.LongestSilence(r.commitment("c")).Milliseconds())
	r.tick()
	r.ok(r.take(job, st.Doubt("c")))
	ruling := &tesselv1.Ruling{Commitment: "c", Settlement: &tesselv1.Settlement{State: cancelled, Basis: tesselv1.Basis_RULING, By: "kim"}}
	r.ok(st.Post(job, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Ruling{Ruling: ruling}}))
	r.ok(r.take(job, commitment.OnRuling(r.commitment("c"), ruling)))
	working := r.outside(tesselv1.CommitmentState_OPEN)
	working.KeptUnixMs = 1
	r.now(posted(commitment.FromOutside("c", working)))
	require.Equal(t, tesselv1.CommitmentState_OPEN, r.commitment("c").Contradiction.GetState())
}

func TestAWaitThatIsDatedFarAheadHidesNoLaterOne(t *testing.T) {
	for saved, news := range map[int64]int{5 * 60_000: 0, 48 * 3600_000: 1} {
		r := newRig(t)
		r.ok(r.begin(job, runA, plain("c"), st.Release("c")))
		r.ok(r.change(job, st.Doubt("c"), commitment.Setback("c", "busy", at(saved))))
		r.apply(st.Batch(r.clock, r.wall, posted(commitment.FromWait("c", at(60_000)))))
		require.Len(t, r.inbox(job), news)
	}
}
