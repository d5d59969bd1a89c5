package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func firing(setAt uint64) *entry {
	return &entry{Cause: &tesselv1.Cause{Timer: "t", SetAt: setAt}}
}

func TestATimerThatFiresOnBoardIsUsedUpWhetherOrNotItIsInTheInbox(t *testing.T) {
	for items, wall := range []int64{0, 100} {
		r := newRig(t)
		r.ok(r.begin(job, firstBoot))
		r.setTimer("t", at(100))
		require.Equal(t, items, r.firedBy(wall))
		r.refused(refusal.WrongState, r.step(job, firing(1)))
		r.ok(r.upload(firing(2)))
		require.Empty(t, r.image(job).Timers)
		r.refused(refusal.WrongState, r.step(job, firing(2)))
		require.Equal(t, items, r.firedBy(200))
	}
}

func TestNoServerFiresATimerEarlyAndNoTractorOneOnAPresence(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.setTimer("t", at(100))
	r.refused(refusal.WrongState, r.step(job, firing(2)))

	r.ok(r.begin(other, firstBoot))
	r.ok(r.step(other, &entry{Timers: []*tesselv1.Timer{{Name: "t", Due: at(0), When: &tesselv1.TractorPresence{Subject: job}}}}))
	r.refused(refusal.WrongState, r.step(other, firing(2)))
}

func TestATimerThatFiresOnBoardKeepsItsEcho(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.setTimer("t", at(0))
	r.ok(r.handOver("tractor"))
	r.restore(floor, ranOnMS)
	r.ok(r.step(job, &entry{Run: firstBoot, Epoch: floor + 1, Begin: &tesselv1.Begin{Host: hostOf(firstBoot)}}))
	fired := firing(2)
	r.refused(refusal.WrongState, r.step(job, fired))
	fired.EchoMs = r.image(job).Timers[0].EchoMs
	r.ok(r.step(job, fired))
}

func TestOnlyATractorReleasesAhead(t *testing.T) {
	move := changes{plain("drive"), st.Release("drive"), st.Open("lift", &tesselv1.Promise{Action: "act", After: "drive"})}
	r := newRig(t)
	r.ok(r.begin(job, runA, move...))
	passed := commitment.OnPrior(r.commitment("lift"), fulfilled)
	r.refused(refusal.WrongState, r.change(job, st.Release("lift")))
	r.refused(refusal.WrongState, r.change(job, passed))
	r.refused(refusal.WrongState, r.change(job, st.Settle("drive", cancelled, byReport), passed))
	r.ok(r.change(job, st.Settle("drive", fulfilled, byReport), passed, st.Release("lift")))

	r = newRig(t)
	r.ok(r.begin(job, firstBoot, append(move, st.Release("lift"))...))
}

func TestAnActionThatStartsOfflineHasNoKeyAndIsNeverUnstarted(t *testing.T) {
	r := newRig(t)
	halt := &tesselv1.Promise{Action: "halt", StartsOffline: true, OnBoard: true}
	r.refused(refusal.Invalid, r.begin(job, runA, st.Open("c", halt)))
	halt.Repeat, halt.Key = tesselv1.Repeat_HARMLESS, "k"
	r.refused(refusal.Invalid, r.begin(job, runA, st.Open("c", halt)))
	halt.Key = ""
	r.ok(r.begin(job, runA, st.Open("c", halt), plain("d")))
	r.refused(refusal.WrongState, r.change(job, st.Settle("c", cancelled, unstarted)))
	r.refused(refusal.WrongState, r.change(job, st.Settle("d", cancelled, tesselv1.Basis_GIVEN_UP)))
	r.ok(r.change(job, st.Settle("c", cancelled, tesselv1.Basis_GIVEN_UP)))
}
