// Package kind is the untyped form of an application's code. The root package
// builds it from typed definitions, and hosts run it.
package kind

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Kind is the behaviour that the subjects of one kind share.
type Kind interface {
	Name() string
	// New returns the state of a subject that has no events.
	New() State
	// Restore decodes a snapshot, upgrading an old version.
	Restore(version uint32, data []byte) (State, error)
	// ExactSince is the first version of Tessel whose snapshots of this kind surely equal their journals.
	ExactSince() uint32
}

// IgnoresOutcomes is a Kind that can say which actions have no outcome handler. Decide is then not told of their ends.
type IgnoresOutcomes interface {
	IgnoresOutcome(action string) bool
}

// State is one subject's state. A host calls it from one goroutine at a time,
// and recovers its panics.
type State interface {
	// Decide fills out with what an input leads to, and leaves the state as it
	// is. If it refuses, the host ignores all of out but its flags.
	Decide(in *Input, out *Output) *tesselv1.Refusal
	// Apply folds in one event of the entry at position. It may keep event.Data,
	// though not the event, and must change neither.
	Apply(position uint64, event *tesselv1.Event) error
	Snapshot() (version uint32, data []byte, err error)
}

// Twinned is a State that may keep more than one copy of itself.
type Twinned interface{ Copies() int }

// Input is one thing for a subject to decide on. Exactly one of Command,
// Settled and Overdue is set, unless Question says that it is an answer.
type Input struct {
	Subject string
	// Position is that of the journal's head, before this step.
	Position uint64
	Now      time.Time
	// NewID returns the id for a new commitment.
	NewID func() string
	// OnBoard says that the host is a tractor.
	OnBoard bool
	// TimeInDoubt says that Now may be far behind.
	TimeInDoubt bool

	Command string
	Data    []byte
	// Accepted says that the command is a message, a timer or a queued request, which no caller will send again.
	Accepted bool
	// From is the subject that sent the command, if one did.
	From string
	// Timer is the name of the timer that sent the command, if one did.
	Timer string
	// Late says that the timer fired well after it was due.
	Late bool
	// Question is nil unless the input is part of one.
	Question *Question

	// Settled is a commitment that this step fulfils or cancels.
	Settled *tesselv1.Commitment
	// Overdue is a commitment whose deadline has passed.
	Overdue *tesselv1.Commitment
}

// Output is a decision.
type Output struct {
	Reply  []byte
	Events []*tesselv1.Event
	Opens  []Open
	// Cancels holds the ids of commitments that the subject no longer wants.
	Cancels  []string
	Messages []*tesselv1.Message
	Timers   []*tesselv1.Timer
	// Labels and Due are as in an entry.
	Labels []*tesselv1.Label
	Due    *tesselv1.Due
	// Retire makes the step the subject's last.
	Retire bool
	// AnswersLater keeps the question that is decided open.
	AnswersLater bool
	// Unreadable goes with a refusal: this code does not know the command or cannot decode it, as other code may.
	Unreadable bool
	// Undecided goes with a refusal too: the handler did not run to its end. Only such a one may be retryable.
	Undecided bool
	// Tampered says that a handler has changed the state. The decision stands, and the state must be built again.
	Tampered bool
	// Room may be nil.
	Room *Room
}

// Room is memory that a host lends to one handler, until its step is encoded. The usual decision then allocates no lists and no event.
type Room struct {
	events [2]tesselv1.Event
	listed [2]*tesselv1.Event
	opens  [2]Open
}

// AddEvent adds an empty event to the decision.
func (o *Output) AddEvent() (event *tesselv1.Event) {
	if r, n := o.Room, len(o.Events); r != nil && n < len(r.events) {
		r.events[n] = tesselv1.Event{}
		if event = &r.events[n]; o.Events == nil {
			o.Events = r.listed[:0]
		}
	} else {
		event = new(tesselv1.Event)
	}
	o.Events = append(o.Events, event)
	return event
}

// AddOpen adds a commitment to the decision.
func (o *Output) AddOpen(open Open) {
	if o.Opens == nil && o.Room != nil {
		o.Opens = o.Room.opens[:0]
	}
	o.Opens = append(o.Opens, open)
}

// Open is a new commitment.
type Open struct {
	ID      string
	Promise *tesselv1.Promise
	// Owner, in a lookup, is the subject whose key it asks about. It may be empty.
	Owner string
}

// Performer carries out one action of one kind in the outside world.
type Performer interface {
	// Do starts the action. Any Ending but NotSent spends the commitment's one start.
	Do(ctx context.Context, c *tesselv1.Commitment) Result
	// Check asks the outside system about a commitment in doubt. Failed means
	// that it did not happen and now never can.
	Check(ctx context.Context, c *tesselv1.Commitment) Result
}

// Result is what is known of an action.
type Result struct {
	Ending Ending
	Reason string
	Data   []byte
	// RetryAfter is how long the outside system asks to be left alone, or 0.
	RetryAfter time.Duration
	// Unreadable goes with NotSent: the payload does not decode, which says nothing of the outside system.
	Unreadable bool
	// Refused goes with NotSent: the answer may mean this payload alone, or every call.
	Refused bool
}

// Ending classifies a Result. Its zero value is the safe one.
type Ending uint8

// The ways in which an action can end.
const (
	// Unknown leaves the commitment in doubt.
	Unknown Ending = iota
	Done
	// Failed means that the action definitely had no effect.
	Failed
	// NotSent means that nothing left the host, or that the outside system did nothing and asks for a later try. So
	// the action may be tried again.
	NotSent
	// Accepted means that the outside system is at work, and will report. Unless the action is long, it is Unknown.
	Accepted
)

// Hosted is a kind with the means to carry out its actions.
type Hosted struct {
	Kind Kind
	// Performers is keyed by action name.
	Performers map[string]Performer
	// Aliases gives the present name of each action that Performers has under an earlier one.
	Aliases map[string]string
	// Code says what the kind reads and writes. It is nil if it takes any event.
	Code *tesselv1.KindCode
	// CallsAtOnce bounds the calls and checks under way for each action, and by themselves its stops. Zero leaves that to the host.
	CallsAtOnce int
	// Limits has what the application says of its actions' calls.
	Limits map[string]Limits
	// Internal has the commands that only timers and messages may send, with their aliases.
	Internal []string
	// Systems has what is declared of the outside system of each action.
	Systems map[string]System
	// Repeats has the actions that may be sent again after an unknown outcome.
	Repeats map[string]tesselv1.Repeat
	// ReportWithin says how long each action's accepted work may go without a report. It is zero unless the action is long.
	ReportWithin map[string]time.Duration
	// Show turns a snapshot's data into what readers get. It is nil if that is the same.
	Show func(snapshot []byte) []byte
	// Maker names the code that applies events, so that another's snapshots are checked. It is 0 if no build can differ.
	Maker uint64
	// SameState compares two snapshots' data, of the present version, that differ in their bytes. It is nil if those decide.
	SameState func(a, b []byte) bool
	// OtherApply reports whether another build's snapshot is to be passed over with no comparison, by what its data says. It may be nil.
	OtherApply func(*tesselv1.Snapshot) bool
	// ForReaders builds the copies of states that readers get, and lets steps go first. It is nil if Kind will do.
	ForReaders Kind
	// CopiesState says that each event takes time in proportion to the whole state.
	CopiesState bool
	// Build and Trouble are set for code that runs in another process. Trouble says how that has lately failed, if it has.
	Build   string
	Trouble func() string
	// Away, if set, says that such a process is being started again. A handler that waits for it does not hang.
	Away func() bool
}
