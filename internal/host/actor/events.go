package actor

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/executor"
	"github.com/tessel-freight/tessel/internal/host/load"
)

// Mail is what has come for a subject since its last turn. The usual events are on lists that allocate nothing.
type Mail struct {
	requests requestList
	// results is a stack of the steps that have theirs.
	results *InFlight
	// called has the attempts whose calls have ended.
	called attemptList
	grants grantList
	events []Event
	// Invited is the run during which the shard's leader last chose this host for the subject.
	Invited uint64
	// Woken says that its inbox may have grown.
	Woken bool
}

// AddRequest leaves a request, which counts in the subject's Queued.
func (a *Subject) AddRequest(r *Request) {
	a.queued += int64(r.weight)
	a.mail.requests.push(r)
}

// AddResult leaves the shard's result for a step.
func (m *Mail) AddResult(f *InFlight, result *pb.Result) {
	f.mailed, f.nextMailed, m.results = result, m.results, f
}

// AddCalled leaves a call that has ended.
func (m *Mail) AddCalled(c *calls.Call) { m.called.push(c.Ticket.(*attempt)) }

// Add leaves any other event.
func (m *Mail) Add(e Event) {
	if g, is := e.(*Grant); is {
		m.grants.push(g)
	} else {
		m.events = append(m.events, e)
	}
}

// Mailbox is a subject's address, which it gives with whatever it starts. It never calls it.
type Mailbox interface {
	// Post leaves an event for the subject's next turn. A subject that waits for one stays in memory, so only needless ones are dropped.
	Post(Event)
	executor.Waiter
	calls.Owner
	load.Owner
	crashguard.Caller
}

// Asker is the address of somebody who waits for an Answer.
type Asker interface {
	Answer(yes bool, why *tesselv1.Refusal)
}

// Event is one of the types below, a *Grant, a StopEnded, or a *Lookup, *Read or *Survey that has its answer.
type Event interface{ event() }

type (
	// Remind makes sure that the subject is seeing to its unsettled commitments.
	Remind struct{ isEvent }
	// Resume makes it look again for commitments to release.
	Resume struct{ isEvent }
	// Rang says that the time of a SetAlarm has come.
	Rang struct {
		isEvent
		At time.Duration
	}
	// Loaded brings a load that has ended.
	Loaded struct {
		isEvent
		Load *load.Load
	}
	// Audited brings what a late audit has found, or nil if that failed.
	Audited struct {
		isEvent
		Found *tesselv1.Provenance
	}
	// Offered is its turn at a destination.
	Offered struct {
		isEvent
		Offer executor.Offer
	}
	// Forgone brings a call that was not made, with the shard's denial of its lease if there is one.
	Forgone struct {
		isEvent
		Call   *calls.Call
		Denied *pb.Result
	}
	// KeyOverdue brings an early release whose grant no step has recorded in time.
	KeyOverdue struct {
		isEvent
		Call *calls.Call
	}
	// Checked brings a check that has ended.
	Checked struct {
		isEvent
		Check *calls.Check
	}
	// ProbeSaved lets the handlers of a BeginProbe run.
	ProbeSaved struct {
		isEvent
		Probe *crashguard.Probe
	}
	// CallCleared says that a suspected call has returned.
	CallCleared struct {
		isEvent
		Suspect uint64
	}
	// Heard is an outside report that was given on board a tractor.
	Heard struct {
		isEvent
		Report *tesselv1.Report
	}
	// HandOver begins a planned move. Its answer has a refusal if the move failed.
	HandOver struct {
		isEvent
		Asker
		To, Reason string
	}
	// Ping is answered once the subject has seen all that came before it.
	Ping struct {
		isEvent
		Asker
	}
	// AtWork asks whether a call of a commitment is under way, or about to be.
	AtWork struct {
		isEvent
		Asker
		Commitment string
	}
	// HasRequest asks whether a request waits, or has a step in flight.
	HasRequest struct {
		isEvent
		Asker
		Name     string
		Sequence uint64
	}
	// Stopping is a stage of a tractor's stop. Its answer says whether the calls that the stop waits for are over.
	Stopping struct {
		isEvent
		Asker
		Stage StopStage
		Calls *AwaitedCalls
	}
)

type isEvent struct{}

func (isEvent) event() {}

func (a *Subject) receive(m *Mail) {
	if m.Invited != 0 {
		a.invited = m.Invited
	}
	if m.Woken {
		a.wakes++
		a.woken = true
	}
	for f := m.results; f != nil; f, f.nextMailed = f.nextMailed, nil {
		f.result = f.mailed
	}
	for r := m.requests.pop(); r != nil; r = m.requests.pop() {
		a.admit(r)
	}
	for at := m.called.pop(); at != nil; at = m.called.pop() {
		a.end(at, at.Result)
	}
	a.grants.extend(m.grants)
	for _, e := range m.events {
		a.handle(e)
	}
}

func (a *Subject) handle(e Event) {
	switch e := e.(type) {
	case Remind:
		a.woken = a.woken || a.view == nil
	case Resume:
		a.tasksDue, a.woken = true, true
	case Rang:
		a.rang(e.At)
	case Loaded:
		a.loaded(e.Load)
	case Audited:
		a.audited(e.Found)
	case *Lookup:
		a.lookedUp(e.request, e.Outcome)
	case *Read:
		a.haveRead(e)
	case *Survey:
		a.surveyed(e)
	case Offered:
		a.permits.Accept(e.Offer)
		a.tasksDue = true
	case Forgone:
		a.leaseDenied(e.Call.Ticket.(*attempt), e.Denied)
	case KeyOverdue:
		a.keyOverdue(e.Call.Ticket.(*attempt))
	case Checked:
		a.checked(e.Check)
	case StopEnded:
		a.stopEnded(e.Stop)
	case ProbeSaved:
		a.probeSaved(e.Probe)
	case CallCleared:
		a.clearCall(e.Suspect)
	case Heard:
		a.hear(e.Report)
	case HandOver:
		a.beginLeaving(e)
	case Ping:
		a.emit(Answer{To: e.Asker})
	case AtWork:
		a.emit(Answer{To: e.Asker, Yes: a.attempts.has(e.Commitment)})
	case HasRequest:
		a.emit(Answer{To: e.Asker, Yes: a.byID.has(requestID{e.Name, e.Sequence})})
	case Stopping:
		a.emit(Answer{To: e.Asker, Yes: a.stopping(e.Stage, e.Calls)})
	default:
		a.violated("an event of type %T has no handler", e)
	}
}
