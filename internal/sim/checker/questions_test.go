package checker_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// ask has the box ask the crate about "a", and that one reply. It returns the cause of the step that takes a reply.
func (r *run) ask(replies ...string) *v1.Cause {
	from, to := r.journals[box].id, r.journals[crate].id
	asked := r.append(box, &v1.Entry{Messages: []*v1.Message{{To: to, Data: []byte("a"), Question: "q"}}})
	e := &v1.Entry{Cause: &v1.Cause{Command: record.Question, From: from, FromPosition: asked.Position}, Events: []*v1.Event{{Data: []byte("a")}}}
	for _, reply := range replies {
		e.Messages = append(e.Messages, &v1.Message{To: from, Data: []byte(reply), Answer: &v1.Answer{Question: "q"}})
	}
	r.journals[crate].tally.Add([]byte("a"))
	return &v1.Cause{From: to, FromPosition: r.append(crate, e).Position, Question: "q"}
}

func (r *run) hearReply(cause *v1.Cause, reply string) {
	r.caused(box, cause, record.Answered([]byte("a"), []byte(reply), "", false))
}

func (r *run) timeOut() {
	r.caused(box, &v1.Cause{Timer: "q", Question: "q"}, record.Answered([]byte("a"), nil, "", true))
}

func TestAQuestionMayEndByItsReplyOrItsTimeout(t *testing.T) {
	replied, late := newRun(t), newRun(t)
	replied.hearReply(replied.ask("a"), "a")
	require.Empty(t, replied.check().Broken())

	dropped := late.ask("a")
	late.timeOut()
	late.append(box, &v1.Entry{Cause: dropped})
	require.Empty(t, late.check().Broken())
}
