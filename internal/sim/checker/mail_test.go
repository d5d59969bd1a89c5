package checker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// message writes an entry in which the box sends messages to the crate.
func (r *run) message(texts ...string) *v1.Entry {
	e := new(v1.Entry)
	for _, text := range texts {
		e.Messages = append(e.Messages, &v1.Message{To: r.journals[crate].id, Data: []byte(text)})
	}
	return r.append(box, e)
}

func (r *run) caused(subject uint32, cause *v1.Cause, event []byte) {
	r.journals[subject].tally.Add(event)
	r.append(subject, &v1.Entry{Cause: cause, Events: []*v1.Event{{Data: event}}})
}

func (r *run) hear(sent *v1.Entry, text string) {
	r.caused(crate, &v1.Cause{From: r.journals[box].id, FromPosition: sent.Position}, []byte(text))
}

func (r *run) setTimer(text string, due time.Duration) {
	r.append(box, &v1.Entry{Timers: []*v1.Timer{{Name: "t", Data: []byte(text), Due: timestamppb.New(time.Unix(0, int64(at(due))))}}})
}

func (r *run) cancelTimer() { r.append(box, &v1.Entry{Timers: []*v1.Timer{{Name: "t"}}}) }

func (r *run) fire(text string, when time.Duration) {
	r.caused(box, &v1.Cause{Timer: "t"}, record.Firing{Data: []byte(text), At: at(when)}.Marshal())
}

func TestOneWrongClockExcusesNoEarlyTimer(t *testing.T) {
	for _, c := range []struct {
		wrong []string
		early time.Duration
		kept  bool
	}{
		{nil, ms, false},
		{[]string{"server1"}, ms, false},
		{[]string{"server1", "tractor1"}, 2 * sec, false},
		{[]string{"server1", "server2"}, 2 * sec, true},
	} {
		r := newRun(t)
		r.expecting("load: [{to: subjects, rate: 0.00001}]")
		q := r.send(box, sec)
		r.receipt(q, r.write(q), record.Saved, ms)
		r.fault("clock", sec, 9*sec).Targets = c.wrong
		r.setTimer(string(q.payloads[0]), 5*sec)
		r.fire(string(q.payloads[0]), 5*sec-c.early)
		require.Equal(t, c.kept, len(r.check().Broken()) == 0, "%+v", c)
	}
}
