package protocol

import (
	"fmt"
	"slices"
	"strings"
)

// Phase is what a state proves about an order.
type Phase int

const (
	// Unknown means that it proves nothing. The order may be on its way, lost, or done and forgotten.
	Unknown Phase = iota
	// Working means that the vehicle has the order, and has not ended it.
	Working
	// Done means that the vehicle has reached the last node, and finished every action.
	Done
	// Short means that it has ended the order otherwise.
	Short
	// Rejected means that it did not take the order.
	Rejected
)

func (p Phase) String() string {
	return [...]string{"unknown", "working", "done", "ended short", "rejected"}[p]
}

// Watch follows one order through its vehicle's states.
type Watch struct {
	*Order
	// Accepted says that the vehicle is known to have taken the order.
	Accepted bool
	// leftEnd says that a state of the order has shown another node than its last.
	leftEnd bool
	// cancelled says that one has shown a cancel of it as finished, which later ones need not.
	cancelled bool
}

// See says what a state proves. Give it each state, in order.
func (w *Watch) See(s *State) Phase {
	if !w.HasID(s.OrderID) {
		if !w.Accepted && w.rejection(s) != nil {
			return Rejected
		}
		return Unknown
	}
	w.Accepted, w.leftEnd = true, w.leftEnd || !w.isAtEnd(s)
	running, finishedCount, anyFailed := w.actions(s)
	cancelling, cancelled := w.cancels(s)
	switch w.cancelled = w.cancelled || cancelled; {
	case s.hasWayLeft() || running || cancelling:
		return Working
	case s.OrderUpdateID != 0: // Another sender has changed it.
		return Unknown
	case w.isAtEnd(s) && finishedCount == len(w.actionIDs):
		if strings.HasSuffix(s.OrderID, endIsStale) && !w.leftEnd && !w.lastNodeActs {
			return Unknown
		}
		return Done
	case s.Driving:
		return Working
	case anyFailed || (w.cancelled || w.reached(s) >= 0) && !w.isAtEnd(s):
		return Short
	}
	// A vehicle that restarts may keep the orderId, and forget how far it got.
	return Unknown
}

// NeedsCancel reports whether a state shows the order at work, and no cancel of it under way.
func (w *Watch) NeedsCancel(s *State) bool {
	running, _, _ := w.actions(s)
	cancelling, _ := w.cancels(s)
	return w.HasID(s.OrderID) && (s.hasWayLeft() || running) && !cancelling
}

func (w *Watch) actions(s *State) (running bool, finishedCount int, anyFailed bool) {
	if len(w.actionIDs) == 0 {
		return false, 0, false
	}
	statuses := make(map[string]string, len(s.ActionStates))
	for _, a := range s.ActionStates {
		statuses[a.ID] = a.Status
	}
	for _, id := range w.actionIDs {
		switch status, listed := statuses[id]; {
		case status == finished:
			finishedCount++
		case status == failed:
			anyFailed = true
		case listed:
			running = true
		}
	}
	return running, finishedCount, anyFailed
}

// rejections are the types of error by which the two versions refuse a new order. Any other may be a warning about one that is then carried out.
var rejections = []string{
	"validationError", "orderError", "orderUpdateError", "noRouteError",
	"VALIDATION_FAILURE", "UNSUPPORTED_PARAMETER", "INVALID_ORDER_ACTION", "OTHER_ORDER_ACTIVE", "START_NODE_OUT_OF_RANGE",
	"NO_ROUTE_TO_TARGET", "MOBILE_ROBOT_NOT_AVAILABLE", "UNKNOWN_MAP_ID", "INSUFFICIENT_MEMORY",
}

func (w *Watch) rejection(s *State) *Error {
	for i, e := range s.Errors {
		names := func(r Reference) bool { return r.Key == "orderId" && w.HasID(r.Value) }
		if slices.Contains(rejections, e.Type) && slices.ContainsFunc(e.References, names) {
			return &s.Errors[i]
		}
	}
	return nil
}

// Explain puts into words what See made of a state.
func (w *Watch) Explain(phase Phase, s *State) string {
	if e := w.rejection(s); phase == Rejected && e != nil {
		return "the vehicle rejected the order: " + e.String()
	}
	text := fmt.Sprintf("order %s is at %q, with %d nodes left", s.OrderID, s.LastNodeID, len(s.NodeStates))
	switch {
	case !w.HasID(s.OrderID):
		text = fmt.Sprintf("the vehicle shows order %q, and is at %q", s.OrderID, s.LastNodeID)
	case phase == Short && w.cancelled:
		text = fmt.Sprintf("order %s was cancelled at %q", s.OrderID, s.LastNodeID)
	case phase == Short:
		text = fmt.Sprintf("order %s ended at %q", s.OrderID, s.LastNodeID)
	}
	for _, a := range s.ActionStates {
		if a.Status == failed && slices.Contains(w.actionIDs, a.ID) {
			text += strings.TrimSpace(fmt.Sprintf("; the action %s %s failed %s", a.Type, a.ID, a.Result()))
			break
		}
	}
	if len(s.Errors) > 0 {
		text += "; its last error is " + s.Errors[len(s.Errors)-1].String()
	}
	return text
}

// Results gives what the vehicle says of the order's actions, by actionId.
func (w *Watch) Results(s *State) map[string]string {
	results := map[string]string{}
	for _, a := range s.ActionStates {
		if a.Result() != "" && slices.Contains(w.actionIDs, a.ID) {
			results[a.ID] = a.Result()
		}
	}
	return results
}
