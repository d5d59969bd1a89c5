package checker

import (
	"errors"
	"fmt"

	"github.com/tessel-freight/tessel/internal/sim/record"
)

func (s *subject) loadSent(item *record.Sent, torn bool) error {
	in := s.stream(item.Step.Stream)
	if in == nil || item.Step.Seq >= in.count {
		return errors.New("the part is still being written")
	}
	st := &in.steps[item.Step.Seq]
	if st.is(sent) {
		return fmt.Errorf("%v is recorded as sent twice", item.Step)
	}
	st.meant, st.events, st.content = item.Meant, uint32(item.Events.Count), uint32(item.Events.Hash)
	st.flags |= sent | flagIf(item.Commit, commits) | flagIf(item.Onboard, onboard) | flagIf(torn, orphaned)
	return nil
}

func flagIf(condition bool, f flags) flags {
	if condition {
		return f
	}
	return 0
}

const (
	// tooOld is the refusal of a retry that the runtime can no longer check. The request may have run.
	tooOld  = "superseded"
	expired = "expired"
	offline = "offline"
)

func (s *subject) loadAnswer(a *record.Answer) error {
	in := s.stream(a.Step.Stream)
	if in == nil || a.Step.Seq >= in.count {
		if s.checker.gaps {
			return nil
		}
		return fmt.Errorf("%v has an answer, but is not recorded as sent", a.Step)
	}
	st := &in.steps[a.Step.Seq]
	switch a.Status {
	case record.Saved:
		st.acked = min(st.acked, a.At)
		s.loadReceipt(st, a, receiptSaved)
	case record.Provisional:
		st.flags |= provisional
		s.loadReceipt(st, a, receiptProvisional)
	case record.Queued:
		st.flags |= queued
	case record.Refused, record.Retry:
		s.loadRefusal(st, a)
	case record.Rejected:
		st.flags |= rejected | provisional | flagIf(a.Code == record.Listed, listedRejected)
		s.keep(a)
		return nil
	case record.Unknown, record.Failed:
		st.flags |= uncertain | heard
		return nil
	case record.GaveUp:
		st.flags |= uncertain
		return nil
	default:
		return fmt.Errorf("%v has an answer with %v", a.Step, a.Status)
	}
	st.flags |= heard
	st.answered = min(st.answered, a.At)
	return nil
}

func (s *subject) loadReceipt(st *step, a *record.Answer, kind flags) {
	if !st.is(receiptSaved | receiptProvisional) {
		st.position, st.epoch, st.result = a.Position, uint32(a.Epoch), a.Result
	}
	if st.position == a.Position && uint64(st.epoch) == a.Epoch && st.result == a.Result {
		st.flags |= kind
	} else {
		s.keep(a)
	}
}

func (s *subject) loadRefusal(st *step, a *record.Answer) {
	switch {
	case a.Code == "":
		s.broke(Answered, "a request was refused without a reason", s.checker.seen(a.At, "the caller of %v is told: %v, with no code", a.Step, a.Status))
	case a.Code == tooOld:
		st.flags |= uncertain
	case a.Status == record.Refused:
		s.keep(a)
	case a.Code == offline:
		st.flags |= toldOffline
	}
}

func (s *subject) keep(a *record.Answer) {
	if s.rare == nil {
		s.rare = map[record.StepID][]record.Answer{}
	}
	s.rare[a.Step] = append(s.rare[a.Step], *a)
}
