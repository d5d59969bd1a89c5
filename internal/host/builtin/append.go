package builtin

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apijson"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// The two forms of the log's one command.
const (
	appendJSON  = "append"
	appendProto = "append.proto"
)

func (s *logState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	request := new(tesselv1.Append)
	var err error
	switch {
	case in.Settled != nil, in.Overdue != nil, in.Question.Answers():
		return nil
	case in.Command == appendProto:
		room := callRooms.Get().(*callRoom)
		defer callRooms.Put(room)
		err = parse(request, in.Data, out, room)
	case in.Command == appendJSON:
		parsed := new(tesselv1.Append) // Only this one escapes to the heap.
		request, err = parsed, apijson.Unmarshal(in.Data, parsed)
	default:
		out.Unreadable = true
		return refusal.New(refusal.UnknownCommand, "a log has the commands %q and %q, not %q", appendJSON, appendProto, in.Command)
	}
	if err == nil {
		err = s.kind.check(request)
	}
	if err != nil {
		// A newer release, or a target that the settings gain, may make it valid.
		out.Unreadable = true
		return refusal.New(refusal.Invalid, "%s: %v", in.Command, err)
	}
	if want := request.ExpectedPosition; want != nil && (*want < s.lastEventAt || *want > in.Position) {
		return refusal.New(refusal.WrongPosition, "expected position %d, but the last event is at %d and the head at %d", *want, s.lastEventAt, in.Position)
	}
	s.accept(in, request, out)
	return nil
}

func (s *logState) accept(in *kind.Input, request *tesselv1.Append, out *kind.Output) {
	out.Events, out.Retire, out.Labels, out.Due = request.Events, request.Retire, kind.LabelsOf(request.Labels), request.Due
	out.Cancels = request.Cancel
	for _, call := range request.Commitments {
		promise := &tesselv1.Promise{
			Action: call.Target, Destination: call.Destination, Data: call.Data, Key: call.Key, Deadline: call.Deadline, Repeat: s.kind.repeats[call.Target],
			After: call.After, EarliestStart: call.EarliestStart, LatestStart: call.LatestStart, ReportWithinMs: uint32(s.kind.within[call.Target].Milliseconds()),
		}
		prefetch.Beyond(promise)
		if s.kind.offline[call.Target] {
			promise.OnBoard, promise.StartsOffline = true, true
		}
		if call.AfterPrevious {
			promise.After = out.Opens[len(out.Opens)-1].ID
		}
		out.AddOpen(kind.Open{ID: in.NewID(), Promise: promise})
	}
	count := s.events + uint64(len(request.Events))
	if in.Command == appendProto {
		out.Reply = binary.AppendUvarint(nil, count)
	} else {
		out.Reply = fmt.Appendf(nil, `{"events":%d}`, count)
	}
}

func (l *logKind) check(request *tesselv1.Append) error {
	if len(request.Events) == 0 && len(request.Commitments) == 0 && !request.Retire && len(request.Labels) == 0 && request.Due == nil && len(request.Cancel) == 0 {
		return errors.New("it has no events and no commitments")
	}
	if err := cmp.Or(subject.CheckLabels(kind.LabelsOf(request.Labels)), checkDue(request.Due)); err != nil {
		return err
	}
	for i, event := range request.Events {
		if err := checkEvent(event); err != nil {
			return fmt.Errorf("events[%d]: %w", i, err)
		}
	}
	for i, call := range request.Commitments {
		if err := cmp.Or(l.checkCall(call), l.checkTerms(call, i == 0)); err != nil {
			return fmt.Errorf("commitments[%d]: %w", i, err)
		}
	}
	for i, id := range request.Cancel {
		if err := subject.CheckName("a commitment's id", id); err != nil {
			return fmt.Errorf("cancel[%d]: %w", i, err)
		}
	}
	known := tesselv1.Append{Events: request.Events, ExpectedPosition: request.ExpectedPosition, Commitments: request.Commitments, Retire: request.Retire, Labels: request.Labels, Due: request.Due, Cancel: request.Cancel}
	return checkKnown(request.SizeVT(), known.SizeVT())
}

func checkDue(due *tesselv1.Due) error {
	if due == nil {
		return nil
	}
	known := tesselv1.Due{By: due.By, Reason: due.Reason}
	return cmp.Or(subject.CheckDue(due), checkKnown(due.SizeVT(), known.SizeVT()))
}

func checkEvent(event *tesselv1.Event) error {
	if event.Type == "" {
		return errors.New("it has no type")
	}
	known := tesselv1.Event{Type: event.Type, Version: event.Version, Data: event.Data}
	return errors.Join(subject.CheckName("its type", event.Type), checkKnown(event.SizeVT(), known.SizeVT()))
}

func (l *logKind) checkCall(call *tesselv1.Call) error {
	if l.targets[call.Target] == nil {
		return fmt.Errorf("the server's config names no target %q", call.Target)
	}
	if call.Deadline != nil {
		if err := call.Deadline.CheckValid(); err != nil {
			return fmt.Errorf("deadline: %w", err)
		}
	}
	var badKey, badDestination error
	if call.Destination != "" {
		badDestination = subject.CheckName("its destination", call.Destination)
	}
	if call.Key != "" {
		badKey = subject.CheckName("its key", call.Key)
	}
	known := tesselv1.Call{
		Target: call.Target, Destination: call.Destination, Data: call.Data, Key: call.Key, Deadline: call.Deadline,
		After: call.After, AfterPrevious: call.AfterPrevious, EarliestStart: call.EarliestStart, LatestStart: call.LatestStart,
	}
	return errors.Join(badKey, badDestination, checkKnown(call.SizeVT(), known.SizeVT()))
}

func (l *logKind) checkTerms(call *tesselv1.Call, first bool) error {
	switch earliest, latest := call.EarliestStart, call.LatestStart; {
	case call.AfterPrevious && (first || call.After != ""):
		return errors.New("after_previous needs a call before it, and excludes after")
	case earliest != nil && !earliest.IsValid(), latest != nil && !latest.IsValid():
		return errors.New("its earliest_start or latest_start is no valid time")
	case earliest != nil && latest != nil && !earliest.AsTime().Before(latest.AsTime()):
		return errors.New("its earliest_start must be before its latest_start")
	case call.Key != "" && l.offline[call.Target]:
		return fmt.Errorf("target %q starts offline, so its calls take no key", call.Target)
	}
	return nil
}

// checkKnown refuses a field from a newer API, which may be a condition that this code would ignore.
// It compares a message's size with that of its known fields, since reflection would move it to the heap.
func checkKnown(size, knownSize int) error {
	if size != knownSize {
		return errors.New("it has an unknown field")
	}
	return nil
}
