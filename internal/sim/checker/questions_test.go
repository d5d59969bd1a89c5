package checker_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// exchange is one question from the box to the crate. Each method writes a step.
type exchange struct {
	*run
	asked, answered, sentBack *v1.Entry
}

var question, reply = []byte("which?"), record.ReplyTo([]byte("which?"))

func (x *exchange) step(subject uint32, part v1.QuestionPart, from *v1.Entry, event []byte, e *v1.Entry) *v1.Entry {
	if e.Cause = (&v1.Cause{Timer: "q"}); from != nil {
		e.Cause = &v1.Cause{From: x.journals[box+crate-subject].id, FromPosition: from.Position}
	}
	if e.Cause.Question = (&v1.QuestionCause{Id: "q", Part: part}); event != nil {
		x.journals[subject].tally.Add(event)
		e.Events = []*v1.Event{{Data: event}}
	}
	return x.append(subject, e)
}

func (x *exchange) answer(replies ...[]byte) {
	e := new(v1.Entry)
	for _, data := range replies {
		e.Messages = append(e.Messages, &v1.Message{To: x.journals[box].id, Data: data, Answer: &v1.Answer{Question: "q"}})
	}
	x.answered = x.step(crate, v1.QuestionPart_QUESTION, x.asked, question, e)
}

func (x *exchange) hear(reply []byte) {
	x.step(box, v1.QuestionPart_ANSWER, x.answered, record.Heard(question, reply, ""), &v1.Entry{Timers: []*v1.Timer{{Name: "q"}}})
}

func (x *exchange) timeOut() {
	x.step(box, v1.QuestionPart_TIMEOUT, nil, record.Firing{Data: question, At: at(sec)}.Marshal(), new(v1.Entry))
}

// late takes the event of the asker's handler, or nil.
func (x *exchange) late(event []byte, sendsBack bool) {
	e := new(v1.Entry)
	if sendsBack {
		e.Messages = []*v1.Message{{To: x.journals[crate].id, Data: reply, Answer: &v1.Answer{Question: "q", Returned: new(v1.Refusal)}}}
	}
	if x.sentBack = x.step(box, v1.QuestionPart_LATE_ANSWER, x.answered, event, e); sendsBack {
		x.step(crate, v1.QuestionPart_RETURNED_ANSWER, x.sentBack, reply, new(v1.Entry))
	}
}

// asking begins a record with the question.
func asking(play func(*exchange)) func(*run) {
	return func(r *run) {
		x, by := &exchange{run: r}, timestamppb.New(time.Unix(0, int64(at(sec))))
		x.asked = x.append(box, &v1.Entry{
			Messages: []*v1.Message{{To: x.journals[crate].id, Data: question, Question: &v1.Question{Id: "q", By: by}}},
			Timers:   []*v1.Timer{{Name: "q", Due: by, Data: question, Question: &v1.QuestionTimer{Id: "q"}}},
		})
		play(x)
	}
}

var badQuestions = map[string]func(*run){
	"a question ended twice": asking(func(x *exchange) { x.timeOut(); x.answer(reply); x.hear(reply) }),
	"a question never ended": asking(func(x *exchange) {
		x.append(box, &v1.Entry{Timers: []*v1.Timer{{Name: "q"}}})
		x.answer(reply)
		x.late(reply, false)
	}),
	"a question was never answered":                     asking(func(x *exchange) { x.timeOut(); x.answer() }),
	"a question was answered twice":                     asking(func(x *exchange) { x.answer(reply, reply); x.hear(reply); x.late(nil, false) }),
	"a reply is not that to its question":               asking(func(x *exchange) { x.answer(question); x.hear(question) }),
	"a handler heard what was not answered":             asking(func(x *exchange) { x.answer(reply); x.hear(question) }),
	"a reply reached no handler":                        asking(func(x *exchange) { x.timeOut(); x.answer(reply); x.late(nil, false) }),
	"an answer reached two handlers":                    asking(func(x *exchange) { x.timeOut(); x.answer(reply); x.late(reply, true) }),
	"the answer to an open question was taken for late": asking(func(x *exchange) { x.answer(reply); x.late(reply, false); x.timeOut() }),
}

func TestAReplyMayComeInTimeOrLateOrReturn(t *testing.T) {
	for _, play := range []func(*exchange){
		func(x *exchange) { x.answer(reply); x.hear(reply) },
		func(x *exchange) { x.timeOut(); x.answer(reply); x.late(reply, false) },
		func(x *exchange) { x.timeOut(); x.answer(reply); x.late(nil, true) },
	} {
		r := newRun(t)
		asking(play)(r)
		require.Empty(t, r.check().Broken())
	}
}

func TestTheTimerOfALaterAnswerIsExcusedByTheSameClocksAsAnyOther(t *testing.T) {
	for _, wrong := range [][]string{{"server1"}, {"server1", "server2"}} {
		r := newRun(t)
		r.expecting("load: [{to: subjects, rate: 0.00001}]")
		r.fault("clock", sec, 9*sec).Targets = wrong
		data := binary.LittleEndian.AppendUint64(record.AppendPayload(nil, record.StepID{Subject: crate}, 0, record.MailBytes), uint64(at(2*sec)))
		name := record.AnswerTimer(data)
		r.append(box, &v1.Entry{Timers: []*v1.Timer{{Name: name, Data: data, Due: timestamppb.New(time.Unix(0, int64(at(5*sec))))}}})
		r.caused(box, &v1.Cause{Timer: name}, record.Firing{Data: data, At: at(3 * sec)}.Marshal())
		require.Len(t, r.check().Broken(), 2-len(wrong))
	}
}
