package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestAStepAnswersOnlyWhatItTakesAndEndsOnlyAnOpenQuestion(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(r.step(job, &entry{
		Messages: []*tesselv1.Message{{To: job, Command: "do", Question: "q"}, {To: job, Command: "do", Question: "ended"}},
		Timers:   []*tesselv1.Timer{{Name: "q", Due: timestamppb.New(time.UnixMilli(r.wall).Add(time.Hour)), Command: "heard", Asked: job}},
	}))
	r.carry()
	answer := func(to, id string) *tesselv1.Message {
		return &tesselv1.Message{To: to, Answer: &tesselv1.Answer{Question: id}}
	}
	answering := func(answers ...*tesselv1.Message) *pb.Command {
		return r.step(job, &entry{Takes: r.inbox(job)[0].Sequence, Messages: answers})
	}
	r.refused(refusal.WrongState, r.step(job, &entry{Messages: []*tesselv1.Message{answer(job, "q")}}))
	r.refused(refusal.WrongState, answering(answer(job+"2", "q")))
	r.refused(refusal.WrongState, answering(answer(job, "ended")))
	r.refused(refusal.WrongState, answering(answer(job, "q"), answer(job, "q")))
	r.refused(refusal.Invalid, answering(&tesselv1.Message{To: job, Command: "do", Answer: &tesselv1.Answer{Question: "q"}}))
	r.ok(answering(answer(job, "q")))
	r.ok(answering(answer(job, "ended")))
	r.carry()

	hearing := func(timers ...*tesselv1.Timer) *pb.Command {
		return r.step(job, &entry{Takes: r.inbox(job)[0].Sequence, Cause: &tesselv1.Cause{Command: "heard", From: job}, Timers: timers})
	}
	r.refused(refusal.WrongState, hearing())
	r.ok(hearing(&tesselv1.Timer{Name: "q"}))
	r.refused(refusal.WrongState, hearing(&tesselv1.Timer{Name: "ended"}))
	r.ok(r.take(job))
}

func TestADiscardTakesOnlyTheMessagesThatItNames(t *testing.T) {
	const lost = "nroth/job/1"
	r := newRig(t)
	r.ok(r.begin(job, runA))
	for _, count := range []int{10_001, 1} {
		r.ok(r.step(job, &entry{Messages: slices.Repeat([]*tesselv1.Message{{To: lost, Command: "do"}}, count)}))
	}
	discard := func(to string, through uint64) *pb.Command {
		return &pb.Command{Command: &pb.Command_DiscardMessages{DiscardMessages: &pb.DiscardMessages{Subject: job, To: to, Through: through, By: "kim"}}}
	}
	r.refused(refusal.NotFound, discard(lost, 1))
	r.refused(refusal.NotFound, discard(lost+"0", 2))
	require.True(t, r.Do(st.Batch(r.clock, r.wall, discard(lost, 2)), false).MoreToDiscard)
	last := r.ok(discard(lost, 2))
	require.False(t, last.MoreToDiscard || last.Discarded.Discarded.MayHaveArrived)
	require.EqualValues(t, 1, r.idle(discard(lost, 2)).Discarded.Discarded.Count)
	require.Len(t, r.fronts()[0].Parcels, 1)

	r.refused(refusal.WrongState, r.step(job, &entry{Discarded: last.Discarded.Discarded}))
	require.Len(t, r.inbox(job), 2)
	for _, item := range r.inbox(job) {
		r.ok(r.step(job, &entry{Takes: item.Sequence, Discarded: item.GetDiscarded()}))
	}
	r.ok(r.lastStep())
	require.True(t, r.ok(discard(lost, 3)).Discarded.Retired)
	require.Empty(t, r.fronts())
}
