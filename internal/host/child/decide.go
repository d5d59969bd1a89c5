package child

import (
	"cmp"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// usualIDs go with each input. A handler that opens more commitments is run again with enough.
const usualIDs = 2

func (s *state) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	s.decided, s.next = nil, ""
	r := &request{Op: opDecide, Input: inputOf(in), callerWaits: !in.Accepted && in.Settled == nil && in.Overdue == nil}
	if c := cmp.Or(in.Settled, in.Overdue); c != nil {
		action := s.kind.actions[c.Promise.GetAction()]
		if action != nil && (in.Settled != nil && !action.Settled || in.Overdue != nil && !action.Overdue) {
			return nil
		}
		if r.Commitment = owedOf(c); in.Settled != nil {
			r.Commitment.Outcome = outcomeOf(c)
		}
	} else if in.Question.Answers() && !s.kind.hasHandler(in.AnswerHandler()) {
		return in.Unhandled(out)
	}
	if !utf8.Valid(in.Data) || in.Question != nil && !utf8.Valid(in.Question.Reply) {
		out.Unreadable = true
		return refusal.New(refusal.Invalid, "command %q: its data is not JSON", cmp.Or(r.Input.Question.command(), in.Command))
	}
	got, failed := s.decide(r, in.NewID)
	if failed != nil {
		out.Undecided = true
		return failed
	}
	if got.Refusal != nil {
		out.Unreadable = got.Refusal.Unreadable
		return kind.FinalRefusal(refusal.New(refusal.Code(got.Refusal.Code), "%s", got.Refusal.Reason))
	}
	if err := s.kind.read(got, r.Input, out); err != nil {
		return refusal.New(refusal.HandlerFailed, "%v", err)
	}
	if s.decided, s.next = out.Events, got.State; len(out.Events) == 0 {
		s.set(got.State)
	}
	return nil
}

func (s *state) decide(r *request, newID func() string) (*answer, *tesselv1.Refusal) {
	for ids := usualIDs; ; {
		for len(r.Input.IDs) < ids {
			r.Input.IDs = append(r.Input.IDs, newID())
		}
		got, failed := s.ask(r)
		switch {
		case failed.Retryable():
			return nil, failed
		case failed != nil:
			// An earlier event may be what is deadly, and not this input.
			if err := s.catchUp(); err != nil {
				return nil, stopped(r.Input.Subject, err.Error())
			}
			return nil, failed
		case got.Stopped != "":
			return nil, stopped(r.Input.Subject, got.Stopped)
		case got.WantsIDs == 0:
			return got, nil
		case max(got.WantsIDs, ids) > limits.Unsettled:
			return nil, refusal.New(refusal.TooLarge, "the step opens %d commitments and questions; the limit is %d", got.WantsIDs, limits.Unsettled)
		}
		ids = max(got.WantsIDs, 2*ids)
	}
}

func stopped(id, why string) *tesselv1.Refusal {
	return refusal.New(refusal.Stopped, "the state of %s cannot be rebuilt: %s", id, why)
}

// read takes a decision. The host checks its names and sizes, as it does for any kind.
func (k *childKind) read(got *answer, in *input, out *kind.Output) error {
	if got.State == "" {
		return errors.New("the app gave no state")
	}
	out.Reply, out.Cancels, out.Retire = []byte(got.Reply), got.Cancels, got.Retire
	if out.Labels = kind.LabelsOf(got.Labels); got.Due != nil {
		out.Due = &tesselv1.Due{By: timestampOf(got.Due.By), Reason: got.Due.Reason}
	}
	for _, e := range got.Events {
		version := kind.Forms(k.code.Writes).Version(false, e.Type)
		if version == 0 {
			return fmt.Errorf("kind %q has no event %q", k.Name(), e.Type)
		}
		out.Events = append(out.Events, &tesselv1.Event{Type: e.Type, Version: version, Data: []byte(e.Data)})
	}
	for i, open := range got.Opens {
		action := k.actions[open.Action]
		if action == nil || i >= len(in.IDs) || open.ID != in.IDs[i] {
			return fmt.Errorf("kind %q has no action %q, or was not given the id %q", k.Name(), open.Action, open.ID)
		}
		out.Opens = append(out.Opens, kind.Open{ID: open.ID, Promise: action.promise(open)})
	}
	if err := k.readMessages(got, in, out); err != nil {
		return err
	}
	own, _ := subject.Parse(in.Subject)
	for _, t := range got.Timers {
		set := &tesselv1.Timer{Name: t.Name, Due: timestampOf(t.Due), Command: t.Command, Data: []byte(t.Data)}
		if t.When != nil {
			if id, err := subject.Parse(t.When.Subject); err != nil || id.Site != own.Site {
				return fmt.Errorf("a timer cannot wait for the tractor of %q, which is no subject of this site", t.When.Subject)
			}
			set.When = &tesselv1.TractorPresence{Subject: t.When.Subject, Silent: t.When.Silent}
		}
		if err := out.SetTimer(set); err != nil {
			return err
		}
	}
	return nil
}
