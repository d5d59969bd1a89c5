package shard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

const todayMS = 1_800_000_000_000

// beginNext has a new run take a subject that nobody holds, and end.
func (r *rig) beginNext(subject string, forcings uint64) (epoch uint64) {
	image := r.image(subject)
	epoch = max(image.Authority.GetEpoch(), image.EpochFloor) + 1
	run := uint64(r.wall)<<12 + epoch%(1<<12)
	begin := r.step(subject, &entry{Run: run, Epoch: epoch, Begin: &tesselv1.Begin{Host: hostOf(runA)}})
	fence := &pb.Command{Command: &pb.Command_Fence{Fence: &pb.Fence{Run: run, Stopped: true}}}
	for _, result := range r.apply(&pb.Batch{Format: shard.BatchFormat, WallUnixMs: r.wall, Forcings: forcings, Commands: [][]byte{pb.Encode(begin), pb.Encode(fence)}}) {
		require.Nil(r, result.Refusal)
	}
	return epoch
}

// An abandonment keeps any part of the history, even none, so it may lose the very step that followed an earlier one.
func TestEpochsRiseAndStayBehindTheClockThroughAnyLosses(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, r, now := rand.New(rand.NewPCG(seed, 0)), newRig(t), int64(todayMS)
			var history []func(*rig)
			do := func(event func(*rig)) {
				at := now
				history = append(history, func(r *rig) { r.wall = at; event(r) })
				history[len(history)-1](r)
			}
			highest, abandonments := map[string]uint64{}, uint64(0)
			for range 8 {
				for range random.IntN(5) {
					now += 2
					subject, forcings, epoch := []string{job, other}[random.IntN(2)], abandonments, uint64(0)
					do(func(r *rig) { epoch = r.beginNext(subject, forcings) })
					require.Greater(t, epoch, highest[subject])
					require.LessOrEqual(t, epoch, uint64(now)+forcings)
					highest[subject] = epoch
				}
				now += 4000 << random.IntN(18)
				history, r = slices.Clip(history[:random.IntN(len(history)+1)]), newRig(t)
				for _, event := range history {
					event(r)
				}
				if at := now; random.IntN(3) == 0 {
					do(func(r *rig) { r.restore(uint64(at), at) })
				} else {
					abandonments++
					forcings := abandonments
					do(func(r *rig) { r.loseSteps(at); r.markAll(forcings) })
				}
			}
		})
	}
}

func TestEachAbandonmentSkipsEpochsThoughTheClockIsBehindARestore(t *testing.T) {
	r := newSurvivor(t)
	r.restore(todayMS, todayMS)
	r.beginNext(job, 0)
	allowed := map[string]uint64{job: todayMS + 2, other: todayMS + 1}
	for forcings := range uint64(3) {
		r.loseSteps(abandonedMS + int64(forcings)*1000)
		r.markAll(forcings + 1)
		for subject, epoch := range allowed {
			allowed[subject] = r.image(subject).EpochFloor + 1
			require.Greater(t, allowed[subject], epoch+1000, subject)
		}
	}
}

func TestAnAbandonmentsEpochsAreNotTakenForARestores(t *testing.T) {
	r := newSurvivor(t)
	restoredAfter := func() *uint64 {
		answer := r.Query(&pb.Query{Query: &pb.Query_Journal{Journal: &tesselv1.ReadJournalRequest{Subject: job, After: 2}}})
		require.NotNil(t, answer.GetJournal(), answer)
		return answer.GetJournal().RestoredAfter
	}
	r.beginNext(job, 0)
	r.loseSteps(todayMS)
	r.markAll(1)
	r.beginNext(job, 1)
	require.Nil(t, restoredAfter())
	r.restore(todayMS+1000, todayMS+1000)
	r.beginNext(job, 1)
	require.Equal(t, new(uint64(2)), restoredAfter())
}
