package commitment

import (
	"unsafe"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// Change is one transition, as an entry records it.
type Change = tesselv1.CommitmentChange

// The first formats in which a promise may name a destination, and a change may be a setback or say why a call failed.
const (
	HasDestinations = 5
	NotesFailures   = 5
)

// A transition is one sort of change. Its guard says why a step may not make it, or returns "".
// Its effect sees the commitment in the phase that it leaves. Either may be nil.
type transition struct {
	// to is 0 for one that only marks a commitment.
	from, to Phase
	// otherwise says why it is refused in an unsettled phase that from lacks.
	otherwise string
	guard     func(Step, *Record, *Change) string
	effect    func(*tesselv1.Commitment, *Change)
}

// move names a row of the table.
type move uint8

const (
	unknown move = iota
	open
	grantKey
	passPrior
	release
	handBack
	accept
	doubt
	takeFreshKey
	withdraw
	giveUp
	settleByReport
	settleFromOutside
	settleByLookup
	closeKey
	settleByRuling
	requestCancel
	tryToStop
	missDeadline
	date
	setBack
	contradict
	showStray
	retryHandler
)

// transitions is the whole of what a step can do to a commitment. Step.forbidsOfEcho narrows it for an echo.
var transitions = [...]transition{
	unknown: {otherwise: "the change is of an unknown kind"},

	// One with a chosen key is Claiming until its grant, unless it is released early.
	open:      {from: Absent, to: Waiting},
	grantKey:  {from: Unsettled &^ Waiting, otherwise: notGranted, guard: Step.guardGrant, effect: stopClaiming},
	passPrior: {from: Unsettled, guard: Step.guardPrior, effect: notePrior},

	release:  {from: Unreleased | InDoubt, to: Released, otherwise: releasedAlready, guard: Step.guardRelease, effect: noteRelease},
	handBack: {from: Released | InDoubt, to: Waiting, otherwise: notReleased, guard: Step.guardHandBack, effect: noteHandBack},
	accept:   {from: Released | Accepted | InDoubt, to: Accepted, otherwise: notReleased, guard: Step.guardAcceptance, effect: noteAcceptance},

	doubt:        {from: Unsettled, to: InDoubt, otherwise: notOpenAndReleased, guard: Step.guardDoubt, effect: noteDoubt},
	takeFreshKey: {from: InDoubt, to: Waiting, otherwise: "it is not in doubt", guard: Step.guardFreshKey, effect: changeKey},

	withdraw:          {from: Unsettled, to: Settled, guard: Step.guardWithdrawal},
	giveUp:            {from: Unsettled, to: Settled, guard: Step.guardGivingUp},
	settleByReport:    {from: Unsettled, to: Settled, guard: Step.guardReport},
	settleFromOutside: {from: Unsettled, to: Settled, guard: Step.guardOutsideEnding},
	settleByLookup:    {from: Unsettled, to: Settled, guard: Step.guardLookup},
	closeKey:          {from: Unsettled, to: Settled, guard: Step.guardClosing},
	settleByRuling:    {from: Unsettled, to: Settled, guard: Step.guardRuling},

	requestCancel: {from: Unsettled, effect: markUnwanted},
	tryToStop:     {from: Accepted | InDoubt, otherwise: "no work of it may be under way", guard: Step.guardStop, effect: noteStop},
	missDeadline:  {from: Unsettled, guard: Step.guardOverdue, effect: markOverdue},
	date:          {from: Unsettled, guard: Step.guardDating, effect: moveTimes},
	setBack:       {from: Unsettled},
	contradict:    {from: Settled, otherwise: noRulingAgainst, guard: Step.guardContradiction, effect: markContradicted},
	showStray:     {from: Unsettled | Settled, guard: Step.guardStray, effect: noteStray},
	retryHandler:  {from: Unsettled | Settled, guard: Step.guardRetry},
}

func moveOf(change *Change) move {
	switch change := change.Change.(type) {
	case *tesselv1.CommitmentChange_Open:
		return open
	case *tesselv1.CommitmentChange_KeyGranted:
		return grantKey
	case *tesselv1.CommitmentChange_PriorFulfilled:
		return passPrior
	case *tesselv1.CommitmentChange_Release:
		return release
	case *tesselv1.CommitmentChange_HandBack:
		return handBack
	case *tesselv1.CommitmentChange_Accept:
		return accept
	case *tesselv1.CommitmentChange_Doubt:
		return doubt
	case *tesselv1.CommitmentChange_FreshKey:
		return takeFreshKey
	case *tesselv1.CommitmentChange_Settle:
		return settlingBy(change.Settle.GetBasis())
	case *tesselv1.CommitmentChange_CancelRequested:
		return requestCancel
	case *tesselv1.CommitmentChange_Stop:
		return tryToStop
	case *tesselv1.CommitmentChange_Overdue:
		return missDeadline
	case *tesselv1.CommitmentChange_DatedUnixMs:
		return date
	case *tesselv1.CommitmentChange_Setback:
		return setBack
	case *tesselv1.CommitmentChange_Contradict:
		return contradict
	case *tesselv1.CommitmentChange_StrayReport:
		return showStray
	case *tesselv1.CommitmentChange_HandlerRetried:
		return retryHandler
	default:
		return unknown
	}
}

func settlingBy(basis tesselv1.Basis) move {
	switch basis {
	case tesselv1.Basis_UNSTARTED:
		return withdraw
	case tesselv1.Basis_GIVEN_UP:
		return giveUp
	case tesselv1.Basis_LOOKUP:
		return settleByLookup
	case tesselv1.Basis_KEY_CLOSED:
		return closeKey
	case tesselv1.Basis_RULING:
		return settleByRuling
	case tesselv1.Basis_OUTSIDE_REPORT:
		return settleFromOutside
	default: // No run vouches for a basis that is unknown.
		return settleByReport
	}
}

// Forbids says why the step may not make a change, or returns "". r is nil if there is no such commitment.
func (s Step) Forbids(r *Record, change *Change) string {
	c, t := r.GetCommitment(), &transitions[moveOf(change)]
	phase := PhaseOf(c)
	if phase&Unsettled != 0 && c.EchoMs > 0 {
		if why := s.forbidsOfEcho(c, change); why != "" {
			return why
		}
	}
	switch {
	case t.from&phase != 0 && t.guard == nil:
		return ""
	case t.from&phase != 0:
		return t.guard(s, r, change)
	case phase == Absent:
		return "it does not exist"
	case t.from == Absent:
		return "it exists already"
	case phase == Settled:
		return "it is settled, which is final"
	default:
		return t.otherwise
	}
}

// Fold returns a commitment as it stands after a valid change, which entry holds.
// c is nil for a change that opens it, and is never modified.
func Fold(c *tesselv1.Commitment, owner string, change *Change, entry *tesselv1.Entry) *tesselv1.Commitment {
	after := new(tesselv1.Commitment)
	if c != nil {
		copyTo(after, c)
	}
	fold(after, nil, owner, change, entry)
	return after
}

// Room is memory for what a change makes. The record is good only until that is used again.
type Room struct {
	release tesselv1.Release
	key     []byte
}

func (r *Room) newRelease() *tesselv1.Release {
	if r == nil {
		return new(tesselv1.Release)
	}
	return &r.release
}

func (r *Room) idempotencyKey(owner, id, chosen string) string {
	if r == nil {
		return subject.IdempotencyKey(owner, id, chosen)
	}
	r.key = subject.AppendIdempotencyKey(r.key[:0], owner, id, chosen)
	return unsafe.String(unsafe.SliceData(r.key), len(r.key))
}

// Apply is Fold for a record, in place. It leaves alone what the commitment points to. It allocates nothing, unless room is nil.
func Apply(r *Record, room *Room, owner string, change *Change, entry *tesselv1.Entry) {
	fold(r.Commitment, room, owner, change, entry)
	if change.GetRelease() || r.Commitment.Release == nil || change.GetAccept() != nil {
		r.Orphaned = ""
	}
}

func fold(c *tesselv1.Commitment, room *Room, owner string, change *Change, entry *tesselv1.Entry) {
	t := &transitions[moveOf(change)]
	if t.from == Absent {
		begin(c, room, owner, change, entry)
	} else {
		takeNotes(c, change)
	}
	if t.effect != nil {
		t.effect(c, change)
	}
	switch t.to {
	case Waiting:
		c.State, c.Release, c.ReportWithinMs, c.Acceptance = tesselv1.CommitmentState_OPEN, nil, 0, nil
	case Released:
		to := room.newRelease()
		to.Run, to.Epoch, to.Position = entry.Run, entry.Epoch, entry.Position
		c.State, c.Release = tesselv1.CommitmentState_OPEN, to
	case Accepted:
		c.State = tesselv1.CommitmentState_OPEN
	case InDoubt:
		c.State = tesselv1.CommitmentState_IN_DOUBT
	case Settled:
		settle(c, change.GetSettle())
	default:
	}
}

func begin(c *tesselv1.Commitment, room *Room, owner string, change *Change, entry *tesselv1.Entry) {
	*c = tesselv1.Commitment{} // A literal with fields would be built aside, and then copied.
	c.Subject, c.Id, c.Promise, c.OpenedAt = owner, change.Id, change.GetOpen(), entry.Position
	c.IdempotencyKey, c.AwaitingKey = room.idempotencyKey(owner, c.Id, c.Promise.Key), c.Promise.Key != ""
	c.EchoMs, c.EchoUntilUnixMs, c.Reopened = entry.EchoMs, entry.EchoUntilUnixMs, entry.EchoMs > 0
	c.SentTo, c.System, c.FirstCallUnixMs = change.SentTo, change.System, change.FirstCallUnixMs
}

// takeNotes keeps what any change may bear beside its transition.
func takeNotes(c *tesselv1.Commitment, change *Change) {
	if change.HandlerFailure != "" {
		c.HandlerFailure, c.HandlerFailures = change.HandlerFailure, c.HandlerFailures+1
		c.OverduePutOff = change.OverduePutOff
	} else if change.GetSettle() != nil || change.GetHandlerRetried() {
		// A subject that has heard how it ended need not hear that it was late.
		c.HandlerFailure, c.HandlerFailures, c.OverduePutOff = "", 0, false
	}
	if change.NotBefore != nil || change.GetRelease() || change.GetSettle() != nil {
		c.NotBefore = change.NotBefore
	}
	if change.Failure != "" || change.GetSettle() != nil {
		c.LastFailure = change.Failure
	}
}

func settle(c *tesselv1.Commitment, s *tesselv1.Settlement) {
	c.State, c.Settlement, c.AwaitingKey = s.GetState(), s, false
}

func noteRelease(c *tesselv1.Commitment, change *Change) {
	if c.KeySpelling == 0 || !MayHaveRun(c) {
		c.KeySpelling, c.SentTo = change.KeySpelling, change.SentTo
	}
	if !MayHaveRun(c) || c.Promise.GetRepeat() == tesselv1.Repeat_HARMLESS {
		c.System, c.FirstCallUnixMs = change.System, change.FirstCallUnixMs
	}
	if c.ReportWithinMs = change.ReportWithinMs; MayHaveRun(c) {
		c.Repeats++
	}
}

func changeKey(c *tesselv1.Commitment, change *Change) {
	c.IdempotencyKey, c.FreshKeys = change.GetFreshKey().GetNewKey(), c.FreshKeys+1
	c.Repeats, c.HandedBack = 0, false
}

func markUnwanted(c *tesselv1.Commitment, change *Change) {
	c.CancelRequested, c.Unmet = true, change.Unmet
}

func stopClaiming(c *tesselv1.Commitment, _ *Change)   { c.AwaitingKey = false }
func noteHandBack(c *tesselv1.Commitment, _ *Change)   { c.HandedBack = c.HandedBack || InDoubt.Has(c) }
func noteDoubt(c *tesselv1.Commitment, change *Change) { c.Doubt = change.GetDoubt() }
func markOverdue(c *tesselv1.Commitment, _ *Change)    { c.Overdue = true }
func markContradicted(c *tesselv1.Commitment, change *Change) {
	c.Contradiction = change.GetContradict()
}
