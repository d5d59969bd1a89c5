package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

const noneDue = -1 << 60

func at(unixMS int64) *timestamppb.Timestamp { return timestamppb.New(time.UnixMilli(unixMS)) }

func (r *rig) nextDue() int64 {
	if due, ok := r.machine.NextDue(); ok {
		return due
	}
	return noneDue
}

func (r *rig) setTimer(name string, due *timestamppb.Timestamp) {
	r.ok(r.step(job, &entry{Timers: []*tesselv1.Timer{{Name: name, Due: due}}}))
}

func (r *rig) firedBy(wall int64) int {
	r.wall = wall
	r.tick()
	return len(r.inbox(job))
}

func TestATimerFiresOnceAndNeverEarly(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.setTimer("late", at(500))
	r.setTimer("soon", timestamppb.New(time.UnixMicro(99_001)))
	require.EqualValues(t, 100, r.nextDue())
	require.Equal(t, []int{0, 1, 1, 1}, []int{r.firedBy(99), r.firedBy(100), r.firedBy(0), r.firedBy(499)})
	require.EqualValues(t, 500, r.nextDue())
	require.Len(t, r.image(job).Timers, 2, "a timer stays until it is taken")
	r.ok(r.take(job))
	r.setTimer("late", nil)
	require.Empty(t, r.image(job).Timers)
	require.EqualValues(t, noneDue, r.nextDue())
}

func TestAStaleFiringLeavesTheNewTimer(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.setTimer("t", at(-5))
	require.Equal(t, 1, r.firedBy(0))
	r.setTimer("t", at(-5))
	r.ok(r.take(job))
	require.Len(t, r.image(job).Timers, 1)
	require.EqualValues(t, 3, r.inbox(job)[0].GetTimer().SetAt)
}

func TestABacklogOfTimersIsSpreadOverBatches(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	e := new(entry)
	for i := range 700 {
		e.Timers = append(e.Timers, &tesselv1.Timer{Name: fmt.Sprint(i), Due: at(1)})
	}
	r.ok(r.step(job, e))
	require.Equal(t, 512, r.firedBy(1))
	require.EqualValues(t, 1, r.nextDue())
	require.Equal(t, 700, r.firedBy(1))
}

func TestAMissedDeadlineIsOneFlagAndOneMessage(t *testing.T) {
	r := newRig(t)
	promise := &tesselv1.Promise{Deadline: at(10)}
	r.ok(r.begin(job, runA, st.Open("missed", promise), st.Open("met", promise), st.Open("flagged", promise)))
	r.ok(r.change(job, st.Settle("met", cancelled, unstarted), st.Overdue("flagged")))
	require.Equal(t, 1, r.firedBy(10))
	r.ok(r.change(job, st.Release("missed")))
	require.Equal(t, 1, r.firedBy(20))
	require.Equal(t, "missed", r.inbox(job)[0].GetOverdue())
	r.ok(r.take(job, st.Overdue("missed")))
	r.refused(refusal.WrongState, r.change(job, st.Overdue("missed")))
	require.Equal(t, open, r.commitment("missed").State)
}

func TestABatchFiresNoMoreTimersThanItsLeaderAllows(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	e := new(entry)
	for i := range 10 {
		e.Timers = append(e.Timers, &tesselv1.Timer{Name: fmt.Sprint(i), Due: at(1)})
	}
	r.ok(r.step(job, e))
	for _, c := range []struct{ most, fired uint32 }{{0, 0}, {3, 3}, {0, 3}, {1000, 10}} {
		batch := st.Batch(r.clock, 1)
		batch.MostAlarms = &c.most
		r.apply(batch)
		require.Len(t, r.inbox(job), int(c.fired))
	}
}
