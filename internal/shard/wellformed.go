package shard

import (
	"cmp"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/trace"
)

// These checks need no state. They cover all text and times, since one that a
// strict decoder rejects would make the page that holds it unreadable for good.

func asInvalid(err error) *tesselv1.Refusal {
	if err != nil {
		return invalid("%v", err)
	}
	return nil
}

func checkSubject(id string) *tesselv1.Refusal {
	_, err := subject.Parse(id)
	return asInvalid(err)
}

func checkPin(host string) *tesselv1.Refusal {
	if host == "" {
		return nil
	}
	return asInvalid(subject.CheckLabel("host", host))
}

func checkRun(id uint64) *tesselv1.Refusal {
	if id == 0 {
		return invalid("the run is missing")
	}
	return nil
}

func checkSize(what string, size, limit int) *tesselv1.Refusal {
	if size > limit {
		return tooLarge(what, size, limit)
	}
	return nil
}

// tooLarge is apart so that checkSize is inlined.
func tooLarge(what string, size, limit int) *tesselv1.Refusal {
	return refusal.New(refusal.TooLarge, "%s has %d bytes; the limit is %d", what, size, limit)
}

// checkText is small enough to be inlined, since most of an entry's texts are empty.
func checkText(what, text string, limit int) *tesselv1.Refusal {
	if text == "" {
		return nil
	}
	return checkGivenText(what, text, limit)
}

func checkGivenText(what, text string, limit int) *tesselv1.Refusal {
	if !subject.IsPrintableASCII(text) && !utf8.ValidString(text) {
		return invalid("%s is not UTF-8", what)
	}
	return checkSize(what, len(text), limit)
}

// either is cmp.Or for two. That puts its arguments in memory, which costs more than most checks.
func either(first, second *tesselv1.Refusal) *tesselv1.Refusal {
	if first != nil {
		return first
	}
	return second
}

func checkName(what, name string) *tesselv1.Refusal {
	if name == "" {
		return nil
	}
	return checkGivenText(what, name, limits.NameBytes)
}

func checkReason(reason string) *tesselv1.Refusal {
	return checkText("a reason", reason, limits.ReasonBytes)
}

// checkID checks a name that becomes part of a row's key.
func checkID(what, id string) *tesselv1.Refusal {
	switch {
	case id == "":
		return invalid("%s is missing", what)
	case len(id) <= limits.NameBytes && subject.IsPrintableASCII(id):
		return nil
	}
	return cmp.Or(checkName(what, id), asInvalid(subject.CheckText(what, id)))
}

func checkCommitmentID(id string) *tesselv1.Refusal { return checkID("the commitment id", id) }

func checkTime(at *timestamppb.Timestamp) *tesselv1.Refusal {
	if at == nil || uint64(at.Seconds) < 1<<37 && uint32(at.Nanos) < 1e9 { // That is from 1970 to past 6000.
		return nil
	}
	return asInvalid(at.CheckValid())
}

func checkCommand(name string, data []byte) *tesselv1.Refusal {
	return cmp.Or(checkName("a command's name", name), checkSize("a command's data", len(data), limits.RequestBytes))
}

// checkTrace keeps a tractor from writing headers of its own into the calls that a server makes later. It is small enough to be inlined.
func checkTrace(t *tesselv1.Trace) *tesselv1.Refusal {
	if t == nil {
		return nil
	}
	return checkGivenTrace(t)
}

func checkGivenTrace(t *tesselv1.Trace) *tesselv1.Refusal {
	if !trace.IsClean(t) {
		return invalid("a trace is malformed")
	}
	return nil
}

func (a *applying) checkEntry(e *tesselv1.Entry) *tesselv1.Refusal {
	if e.Position == 0 || e.Epoch == 0 {
		return invalid("an entry needs a position and an epoch")
	}
	refused := either(either(checkRun(e.Run), checkTime(e.Time)), checkTrace(e.Trace))
	if e.Request != nil {
		refused = either(refused, checkHandled(e.Request))
	}
	if e.Begin != nil {
		refused = cmp.Or(refused, asInvalid(subject.CheckLabel("host", e.Begin.Host.GetName())), checkReason(e.Begin.Takeover))
	}
	if e.HandOver != nil {
		refused = cmp.Or(refused, checkPin(e.HandOver.To), checkReason(e.HandOver.Reason))
	}
	if e.Retires != nil && a.follows(subjectsRetire) {
		refused = cmp.Or(refused, checkName("who retires it", e.Retires.By), checkReason(e.Retires.Reason))
	} else if e.Retires != nil {
		e.Retires = nil // As a replica of that format's release does not see it.
	}
	e.RetiresLater = e.RetiresLater && a.follows(retirementsAreDeferred)
	if gone := e.Discarded; gone != nil && a.follows(discardsAreRecorded) {
		refused = cmp.Or(refused, checkSubject(gone.To), checkName("who discards them", gone.By), checkReason(gone.Reason))
	}
	if e.Parked != nil {
		refused = cmp.Or(refused, checkParking(e), a.checkQuestionCause(e.Parked.Cause))
	}
	if e.Cause != nil {
		refused = cmp.Or(refused, checkCause(e.Cause), a.checkQuestionCause(e.Cause))
		if !a.follows(startsHaveTerms) {
			e.Cause.SetAt = 0 // As a replica of that format's release does not see it.
		}
	}
	for _, event := range e.Events {
		refused = either(refused, checkName("an event's type", event.Type))
	}
	for i, change := range e.Commitments {
		if i == 0 || change.Id != e.Commitments[i-1].Id {
			refused = either(refused, checkCommitmentID(change.Id))
		}
		if refused = either(refused, a.checkChange(change)); change.HandlerFailure != "" || change.By != "" {
			refused = cmp.Or(refused, checkReason(change.HandlerFailure), checkName("who asked", change.By))
		}
	}
	for _, message := range e.Messages {
		refused = cmp.Or(refused, checkSubject(message.To), checkCommand(message.Command, message.Data), checkTrace(message.Trace))
		if IsExchange(message) {
			refused = either(refused, a.checkExchange(message))
		}
	}
	for _, timer := range e.Timers {
		refused = cmp.Or(refused, checkName("a timer's name", timer.Name), checkTime(timer.Due), checkPresence(timer.When), checkCommand(timer.Command, timer.Data))
		if timer.Question != nil {
			refused = either(refused, a.checkQuestionTimer(timer))
		}
	}
	return refused
}

func checkHandled(h *tesselv1.Handled) *tesselv1.Refusal {
	refused := either(checkName("the request id", h.GetId().GetName()), checkName("a command's name", h.GetCommand()))
	if final := h.GetRefusal(); final != nil {
		refused = cmp.Or(refused, checkName("a refusal's code", final.Code), checkReason(final.Reason))
	}
	return refused
}

func checkCause(c *tesselv1.Cause) *tesselv1.Refusal {
	return cmp.Or(checkName("a command's name", c.Command), checkText("a message's sender", c.From, limits.SubjectBytes), checkName("a timer's name", c.Timer))
}

func (a *applying) checkChange(change *tesselv1.CommitmentChange) *tesselv1.Refusal {
	if change.Failure != "" && !a.follows(failuresAreNoted) {
		change.Failure = "" // As a replica of that format's release does not see it.
	}
	if !a.follows(spellingsAreNoted) {
		change.KeySpelling, change.SentTo = 0, 0
	}
	if !a.follows(systemsAreNamed) {
		if change.System, change.FirstCallUnixMs = "", 0; !change.GetRelease() {
			change.SentTo = 0
		}
	}
	if change.Unmet != 0 && !a.follows(startsHaveTerms) {
		change.Unmet = 0
	}
	if !a.follows(actionsMayBeLong) {
		change.Token, change.ReportWithinMs = nil, 0
	}
	if refused := either(checkText("a failure", change.Failure, limits.FailureBytes), checkText("a system", change.System, limits.LabelBytes)); refused != nil {
		return refused
	}
	switch c := change.Change.(type) {
	case *tesselv1.CommitmentChange_Open:
		return a.checkPromise(c.Open)
	case *tesselv1.CommitmentChange_Setback:
		if c.Setback && a.follows(failuresAreNoted) {
			return nil
		}
	case *tesselv1.CommitmentChange_PriorFulfilled:
		if c.PriorFulfilled && a.follows(startsHaveTerms) {
			return nil
		}
	case *tesselv1.CommitmentChange_DatedUnixMs:
		if a.follows(undatedStepsAreDated) {
			return nil
		}
	case *tesselv1.CommitmentChange_Accept:
		if a.follows(actionsMayBeLong) {
			return checkAcceptance(c.Accept)
		}
	case *tesselv1.CommitmentChange_StrayReport:
		if a.follows(actionsMayBeLong) {
			return checkOutside(c.StrayReport, limits.FailureBytes, 0)
		}
	case *tesselv1.CommitmentChange_Stop:
		if a.follows(stopsAreRecorded) {
			return cmp.Or(checkName("who sent a stop", c.Stop.GetBy()), checkText("a reason", c.Stop.GetReason(), limits.FailureBytes))
		}
	case *tesselv1.CommitmentChange_Doubt:
		return checkReason(c.Doubt)
	case *tesselv1.CommitmentChange_Settle:
		return checkSettlement(c.Settle)
	case *tesselv1.CommitmentChange_Contradict:
		return checkSettlement(c.Contradict)
	case *tesselv1.CommitmentChange_FreshKey:
		keys := c.FreshKey
		return cmp.Or(checkReason(keys.GetOldKey()), checkReason(keys.GetNewKey()), checkReason(keys.GetReason()))
	}
	if change.GetKeyGranted() || change.GetRelease() || change.GetHandBack() || change.GetCancelRequested() || change.GetOverdue() || change.GetHandlerRetried() {
		return nil
	}
	return invalid("the change to commitment %q is empty or of an unknown kind", change.Id)
}

func (a *applying) checkPromise(p *tesselv1.Promise) *tesselv1.Refusal {
	refused := either(either(checkName("an action's name", p.Action), checkTime(p.Deadline)), checkTrace(p.Trace))
	if a.follows(destinationsAreNames) {
		refused = either(refused, checkName("a destination", p.Destination))
	}
	if commitment.HasTerms(p) && a.follows(startsHaveTerms) {
		if wrong := commitment.CheckTerms(p); wrong != "" {
			refused = cmp.Or(refused, invalid("%s", wrong))
		}
		refused = cmp.Or(refused, checkName("the commitment to follow", p.After))
	}
	if p.Key != "" {
		refused = cmp.Or(refused, checkID("the key", p.Key))
	}
	return refused
}

func checkSettlement(s *tesselv1.Settlement) *tesselv1.Refusal {
	switch {
	case !s.GetState().Settled():
		return invalid("a settlement must be FULFILLED or CANCELLED")
	case s.Basis == tesselv1.Basis_UNSTARTED && s.State != tesselv1.CommitmentState_CANCELLED:
		return invalid("an action that never started cannot be fulfilled")
	}
	return either(either(checkName("who settled it", s.By), checkReason(s.Reason)), checkSize("a settlement's data", len(s.Data), limits.RequestBytes))
}
