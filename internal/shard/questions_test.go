package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

const desk = "yard/desk/1"

func (r *rig) inAnHour() time.Time { return time.UnixMilli(r.wall).Add(time.Hour) }

func (r *rig) asking(to string, ids ...string) *entry {
	var out kind.Output
	for _, id := range ids {
		require.NoError(r, out.Ask(id, &tesselv1.Message{To: to, Command: "do"}, time.UnixMilli(r.wall), time.Hour))
	}
	return &entry{Messages: out.Messages, Timers: out.Timers}
}

func answer(to, id string) *tesselv1.Message {
	return &tesselv1.Message{To: to, Data: []byte("yes"), Answer: &tesselv1.Answer{Question: id, Command: "do"}}
}

func (r *rig) taking(subject string, timers []*tesselv1.Timer, messages ...*tesselv1.Message) *pb.Command {
	return r.step(subject, &entry{Takes: r.inbox(subject)[0].Sequence, Timers: timers, Messages: messages})
}

func TestAStepAnswersOnlyWhatItTakesOrHasKeptOpenAndOnlyOnce(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(r.begin(desk, runA))
	r.ok(r.step(job, r.asking(desk, "q", "later")))
	r.carry()
	keep := func(id, asker string) []*tesselv1.Timer {
		return []*tesselv1.Timer{shard.Unanswered(id, asker, "do", r.inAnHour())}
	}
	end := []*tesselv1.Timer{{Name: tesselv1.UnansweredTimer("later")}}

	r.refused(refusal.WrongState, r.step(desk, &entry{Messages: []*tesselv1.Message{answer(job, "q")}}))
	r.refused(refusal.WrongState, r.step(desk, &entry{Timers: keep("q", job)}))
	r.refused(refusal.WrongState, r.taking(desk, nil))
	r.refused(refusal.WrongState, r.taking(desk, nil, answer(desk, "q")))
	r.refused(refusal.WrongState, r.taking(desk, nil, answer(job, "later")))
	r.refused(refusal.WrongState, r.taking(desk, nil, answer(job, "q"), answer(job, "q")))
	r.refused(refusal.WrongState, r.taking(desk, keep("q", job), answer(job, "q")))
	r.refused(refusal.WrongState, r.taking(desk, keep("q", desk)))
	r.refused(refusal.Invalid, r.taking(desk, nil, &tesselv1.Message{To: job, Command: "do", Answer: answer(job, "q").Answer}))
	forged := keep("q", job)
	forged[0].Question.Trace = &tesselv1.Trace{Traceparent: "\r\nCookie: mine"}
	r.refused(refusal.Invalid, r.taking(desk, forged))
	r.ok(r.taking(desk, nil, answer(job, "q")))
	r.ok(r.taking(desk, keep("later", job)))

	r.wall += 2 * time.Hour.Milliseconds()
	r.tick()
	require.Empty(t, r.inbox(desk), "its timer never fires")
	r.refused(refusal.WrongState, r.step(desk, &entry{Timers: end}))
	r.refused(refusal.WrongState, r.step(desk, &entry{Timers: keep("later", desk)}))
	r.refused(refusal.WrongState, r.step(desk, &entry{Messages: []*tesselv1.Message{answer(job, "later")}}))
	r.ok(r.step(desk, &entry{Timers: end, Messages: []*tesselv1.Message{answer(job, "later")}}))
	r.refused(refusal.WrongState, r.step(desk, &entry{Timers: end, Messages: []*tesselv1.Message{answer(job, "later")}}))
}

func TestAnAnswerEndsOnlyAnOpenQuestionAndOnlyALateOneGoesBack(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(r.step(job, r.asking(job, "open", "ended")))
	r.ok(r.step(job, &entry{Timers: []*tesselv1.Timer{{Name: "ended"}}}))
	r.carry()
	r.ok(r.taking(job, nil, answer(job, "open")))
	r.ok(r.taking(job, nil, answer(job, "ended")))
	r.carry()
	hearing := func(id string, part tesselv1.QuestionPart, e *entry) *pb.Command {
		e.Takes, e.Cause = r.inbox(job)[0].Sequence, &tesselv1.Cause{From: job, Question: &tesselv1.QuestionCause{Id: id, Part: part}}
		return r.step(job, e)
	}
	const inTime, late = tesselv1.QuestionPart_ANSWER, tesselv1.QuestionPart_LATE_ANSWER
	r.refused(refusal.WrongState, hearing("open", inTime, new(entry)))
	r.refused(refusal.WrongState, hearing("open", late, new(entry)))
	r.ok(hearing("open", inTime, &entry{Timers: []*tesselv1.Timer{{Name: "open"}}}))
	r.refused(refusal.WrongState, hearing("ended", inTime, &entry{Timers: []*tesselv1.Timer{{Name: "ended"}}}))

	back := shard.TurnBack(r.inbox(job)[0].GetMessage(), refusal.New(refusal.Late, "it is"))
	forged := back.CloneVT()
	forged.Data = []byte("no")
	r.refused(refusal.WrongState, hearing("ended", late, &entry{Messages: []*tesselv1.Message{forged}}))
	r.refused(refusal.WrongState, hearing("ended", late, &entry{Messages: []*tesselv1.Message{back, back}}))
	r.ok(hearing("ended", late, &entry{Messages: []*tesselv1.Message{back}}))
	r.carry()
	r.ok(hearing("ended", tesselv1.QuestionPart_RETURNED_ANSWER, new(entry)))
	require.Equal(t, []uint64{0, 1}, []uint64{r.last.Timeouts, r.last.Returns})

	r.ok(r.step(job, r.asking(desk, "unheard")))
	r.wall += time.Hour.Milliseconds()
	r.tick()
	r.ok(hearing("unheard", tesselv1.QuestionPart_TIMEOUT, new(entry)))
	require.Equal(t, []uint64{1, 0}, []uint64{r.last.Timeouts, r.last.Returns})
}

func TestARetiredSubjectTurnsEachQuestionBackOnceThoughItIsDeliveredAgain(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(r.begin(desk, runA))
	r.ok(r.step(job, r.asking(desk, "parked", "behind")))
	r.carry()
	r.ok(r.step(desk, &entry{Takes: r.inbox(desk)[0].Sequence, Parked: &tesselv1.Parking{Cause: new(tesselv1.Cause), Failure: refusal.New(refusal.HandlerFailed, "oops")}}))
	r.refused(refusal.WrongState, r.step(desk, &entry{Retires: new(tesselv1.Retirement)}))

	const gone = "yard/desk/gone"
	r.ok(r.begin(gone, runA))
	r.ok(r.step(job, r.asking(gone, "in the inbox")))
	r.carry()
	r.ok(r.step(gone, &entry{Retires: new(tesselv1.Retirement)}))
	r.ok(r.step(job, r.asking(gone, "after")))
	for range 2 {
		for _, front := range r.fronts() {
			require.NotNil(t, shard.DeliverHere(front, r.do, r.Query))
		}
	}
	r.carry()
	var refused []string
	for _, item := range r.inbox(job) {
		refused = append(refused, item.GetMessage().Answer.Question+" "+item.GetMessage().Answer.Refusal.Code)
	}
	require.Equal(t, []string{"in the inbox retired", "after retired"}, refused)
	require.Empty(t, r.fronts())
}

func TestAQuestionWaitsWithItsSenderForAnOlderTractorAndForAFullInbox(t *testing.T) {
	r := newRig(t)
	older := hostOf(firstBoot)
	older.Version = shard.HasQuestions - 1
	r.ok(r.begin(job, runA))
	r.ok(r.step(desk, &entry{Run: firstBoot, Begin: &tesselv1.Begin{Host: older}}))
	r.ok(r.step(job, r.asking(desk, "q")))
	deliver := func() *pb.Command { return &pb.Command{Command: &pb.Command_Deliver{Deliver: r.fronts()[0]}} }
	require.Contains(t, r.refused(refusal.WrongState, deliver()).Refusal.Reason, "runs version 6")

	r = newRig(t)
	r.ok(r.begin(job, runA))
	ids := make([]string, limits.SenderItems+1)
	for i := range ids {
		ids[i] = fmt.Sprint(i)
	}
	r.ok(r.step(job, r.asking(desk, ids...)))
	for r.do(deliver()).GetRefusal() == nil {
		r.ok(st.Delivered(r.do(deliver()).Delivered))
	}
	require.Len(t, r.fronts()[0].OutboxItems, 1)
}

func TestNoMessageOvertakesAQuestionInTheInboxOfAnOlderTractor(t *testing.T) {
	const other = "yard/job/other"
	r := newRig(t)
	tell := func(from, text string) {
		r.ok(r.step(from, &entry{Messages: []*tesselv1.Message{{To: desk, Command: text}}}))
		r.carry()
	}
	given := func(after uint64) (commands []string) {
		for _, item := range r.Query(&pb.Query{Query: &pb.Query_Standing{Standing: &pb.GetStanding{Subject: desk, InboxAfter: after}}}).GetStanding().GetInbox().GetItems() {
			commands = append(commands, item.GetMessage().GetCommand())
		}
		return slices.DeleteFunc(commands, func(command string) bool { return command == "" })
	}
	boot := func(run uint64, version uint32) {
		host := hostOf(run)
		host.Version = version
		r.ok(r.step(desk, &entry{Run: run, Begin: &tesselv1.Begin{Host: host}}))
	}
	r.ok(r.begin(job, runA))
	r.ok(r.begin(other, runA))
	tell(job, "before")
	r.ok(r.step(job, r.asking(desk, "q")))
	r.carry()
	boot(firstBoot, shard.HasQuestions-1)
	tell(other, "another's")
	tell(job, "after")
	require.Equal(t, []string{"before", "another's"}, given(0))
	require.Empty(t, given(r.inbox(desk)[2].Sequence))
	boot(secondBoot, shard.HasQuestions)
	require.Equal(t, []string{"before", "another's", "do", "after"}, given(0))
}

func TestQuestionsAndTimersHaveLimitsApart(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	timers := func(prefix string, count int, asks bool) *pb.Command {
		e := new(entry)
		for i := range count {
			timer := r.asking(desk, fmt.Sprint(prefix, i)).Timers[0]
			if e.Timers = append(e.Timers, timer); !asks {
				timer.Question = nil
			}
		}
		return r.step(job, e)
	}
	r.ok(timers("q", limits.Questions, true))
	r.ok(timers("t", limits.Timers, false))
	require.Contains(t, r.refused(refusal.Overloaded, timers("more", 1, true)).Refusal.Reason, "open questions")
	require.Contains(t, r.refused(refusal.Overloaded, timers("more", 1, false)).Refusal.Reason, "timers")
	d := r.Query(&pb.Query{Query: &pb.Query_Describe{Describe: &tesselv1.DescribeRequest{Subject: job}}}).GetDescription()
	require.Equal(t, []int{100, 100, limits.Questions}, []int{len(d.Timers), len(d.Asked), int(d.QuestionsCount)})
}
