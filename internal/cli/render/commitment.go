package render

import (
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
)

// CommitmentLine shows a commitment on one line of a list.
func CommitmentLine(c *tesselv1.Commitment) string {
	line := fmt.Sprintf("%-9s  %s", State(c.State), CommitmentName(c))
	if deadline := c.Promise.GetDeadline(); deadline != nil {
		line += "  due " + moment(deadline)
	}
	return line
}

// CommitmentName says which commitment it is, and what for.
func CommitmentName(c *tesselv1.Commitment) string {
	return fmt.Sprintf("%s  %s  %s", Text(c.Subject), Text(c.Id), purpose(c))
}

func purpose(c *tesselv1.Commitment) string {
	text := named(c.Promise.GetAction(), c.Promise.GetData())
	for _, flag := range flags(c) {
		text += " [" + flag + "]"
	}
	return text
}

func flags(c *tesselv1.Commitment) (flags []string) {
	if c.AwaitingKey && c.Release == nil {
		flags = append(flags, "awaiting its key")
	}
	if to := c.Promise.GetDestination(); to != "" {
		flags = append(flags, "to "+Text(to))
	}
	if c.Promise.GetStartsOffline() {
		flags = append(flags, "starts offline")
	} else if c.Promise.GetOnBoard() {
		flags = append(flags, "on board only")
	}
	if key := c.Promise.GetLooksUp(); key != "" {
		flags = append(flags, "looks up the key "+Text(key))
	}
	if !c.AwaitingKey && c.Wait != nil {
		flags = append(flags, "waits: "+word(c.Wait.Cause))
	}
	if c.Acceptance != nil && !c.State.Settled() {
		flags = append(flags, "accepted")
	}
	if c.LastFailure != "" {
		flags = append(flags, "last try: "+Text(c.LastFailure))
	}
	if c.Overdue {
		flags = append(flags, "overdue")
	}
	if c.CancelRequested {
		flags = append(flags, calledOff[c.Unmet])
	}
	if c.Stop != nil && !c.State.Settled() {
		flags = append(flags, "stop "+word(c.Stop.Answer))
	}
	if c.PendingRuling != nil {
		flags = append(flags, "ruling pending")
	}
	if c.Contradiction != nil {
		flags = append(flags, "contradicted")
	}
	if c.StrayReport != nil {
		flags = append(flags, "stray report")
	}
	if c.HandlerFailure != "" {
		flags = append(flags, "its handler failed")
	}
	return flags
}

var calledOff = map[tesselv1.Term]string{
	tesselv1.Term_TERM_UNSPECIFIED: "cancel requested",
	tesselv1.Term_AFTER:            "follows one that was cancelled",
	tesselv1.Term_LATEST_START:     "past its latest start",
}

// Commitment shows all that is known of a commitment.
func Commitment(c *tesselv1.Commitment) string {
	var s sheet
	s.add("commitment", Text(c.Id))
	s.add("subject", Text(c.Subject))
	s.add("state", State(c.State))
	s.add("action", purpose(c))
	s.add("key", Text(c.IdempotencyKey))
	if deadline := c.Promise.GetDeadline(); deadline != nil {
		s.add("deadline", moment(deadline))
	}
	s.add("after", Text(c.Promise.GetAfter()))
	if earliest := c.Promise.GetEarliestStart(); earliest != nil {
		s.add("not before", moment(earliest))
	}
	if latest := c.Promise.GetLatestStart(); latest != nil {
		s.add("not after", moment(latest))
	}
	s.add("opened", fmt.Sprintf("at position %d", c.OpenedAt))
	if c.Release != nil {
		s.add("released", fmt.Sprintf("at position %d, in epoch %d, to run %016x", c.Release.Position, c.Release.Epoch, c.Release.Run))
	}
	s.add("system", Text(c.System))
	s.add("accepted", acceptance(c.Acceptance))
	if !c.State.Settled() && !commitment.ReleasedEarly(c) { // That one may never have been sent.
		s.add("token", commitment.TokenOf(c))
	}
	s.add("stop", stop(c.Stop))
	s.add("waiting", Text(c.Wait.GetReason()))
	if c.Repeats > 0 {
		s.add("repeats", fmt.Sprint(c.Repeats))
	}
	s.add("doubt", Text(c.Doubt))
	if c.Abandonments > 0 {
		s.add("abandonments", fmt.Sprint(c.Abandonments))
	}
	if c.Reopened {
		s.add("restore", "it was opened again after a restore or an abandonment, and may have run before under another id")
	}
	s.add("pending", settlement(c.PendingRuling))
	s.add("settled", settlement(c.Settlement))
	s.add("answer", Data(c.Settlement.GetData()))
	if c.CancelWithdrawn {
		s.add("withdrawn", "a cancel that its subject has heard of, in a step that may never have been saved")
	}
	s.add("evidence", settlement(c.Contradiction))
	s.add("stray report", outsideReport(c.StrayReport))
	s.add("handler", Text(c.HandlerFailure))
	return s.text()
}

// Decided shows the answer to an operator's decision.
func Decided(d *tesselv1.Decided) string {
	if d.Pending {
		return Commitment(d.Commitment) + "\nThe decision is saved, and waits for the subject's host to apply it."
	}
	if commitment.StopDue(d.Commitment) {
		return Commitment(d.Commitment) + "\nIt is not cancelled yet. If its action has a stop, the outside system is told to give the work up, and its report will settle it."
	}
	if !d.Commitment.GetState().Settled() {
		return Commitment(d.Commitment) + "\nIt is not cancelled: its action may have started."
	}
	return Commitment(d.Commitment)
}

// Reported shows the answer to a report on a long action.
func Reported(r *tesselv1.ReportCommitmentResponse) string {
	text := "The report is recorded, and the commitment is " + State(r.State) + "."
	if r.Pending {
		text = "The report is kept, and waits for the subject's host to apply it."
	}
	if r.Provisional {
		text += "\nIt is only on this tractor so far."
	}
	if r.CancelRequested && !r.State.Settled() {
		text += "\nThe work is no longer wanted."
	}
	return text
}

func acceptance(a *tesselv1.Acceptance) string {
	if a == nil {
		return ""
	}
	due := a.ReportBy.AsTime().Format(time.RFC3339Nano) // A ruling must name it exactly.
	return because(fmt.Sprintf("by word of %s, with a report due %s", Text(a.By), due), a.Reason)
}

func stop(s *tesselv1.Stop) string {
	if s == nil {
		return ""
	}
	return because(fmt.Sprintf("%s (sent by %s, for the release at position %d)", word(s.Answer), Text(s.By), s.Call.GetPosition()), s.Reason)
}

func outsideReport(r *tesselv1.OutsideReport) string {
	if r == nil {
		return ""
	}
	release := r.Token.GetRelease()
	return because(fmt.Sprintf("%s (by %s, on a release at position %d in epoch %d)", State(r.State), Text(r.By), release.GetPosition(), release.GetEpoch()), r.Reason)
}

func settlement(s *tesselv1.Settlement) string {
	if s == nil {
		return ""
	}
	basis := word(s.Basis)
	if s.KeepsEcho {
		basis += " that keeps the echo"
	}
	if s.NotStarted {
		basis += " that it never started"
	}
	return because(fmt.Sprintf("%s (%s, by %s)", State(s.State), basis, Text(s.By)), s.Reason)
}

func because(text, reason string) string {
	if reason == "" {
		return text
	}
	return text + ": " + Text(reason)
}

func change(c *tesselv1.CommitmentChange) string {
	switch what := c.Change.(type) {
	case *tesselv1.CommitmentChange_Open:
		return "opened: " + named(what.Open.GetAction(), what.Open.GetData())
	case *tesselv1.CommitmentChange_KeyGranted:
		return "was granted its key"
	case *tesselv1.CommitmentChange_PriorFulfilled:
		return "follows one that is now fulfilled"
	case *tesselv1.CommitmentChange_DatedUnixMs:
		return "had its deadline and earliest start moved by its tractor's time off"
	case *tesselv1.CommitmentChange_Release:
		return "released to this host"
	case *tesselv1.CommitmentChange_HandBack:
		return because("handed back unstarted", c.Failure)
	case *tesselv1.CommitmentChange_Accept:
		return "accepted " + acceptance(what.Accept)
	case *tesselv1.CommitmentChange_StrayReport:
		return "had a stray report: " + outsideReport(what.StrayReport)
	case *tesselv1.CommitmentChange_Setback:
		return because("was tried in vain", c.Failure)
	case *tesselv1.CommitmentChange_FreshKey:
		return because(fmt.Sprintf("never ran under %s, and goes on under %s", Text(what.FreshKey.GetOldKey()), Text(what.FreshKey.GetNewKey())), what.FreshKey.GetReason())
	case *tesselv1.CommitmentChange_Doubt:
		return because("in doubt", what.Doubt)
	case *tesselv1.CommitmentChange_Settle:
		return settlement(what.Settle)
	case *tesselv1.CommitmentChange_CancelRequested:
		if c.Unmet != 0 {
			return "called off: " + calledOff[c.Unmet]
		}
		return "asked to cancel by " + Text(c.By)
	case *tesselv1.CommitmentChange_Stop:
		return "had its stop " + stop(what.Stop)
	case *tesselv1.CommitmentChange_Overdue:
		return "overdue"
	case *tesselv1.CommitmentChange_HandlerRetried:
		return "its handler ran again"
	case *tesselv1.CommitmentChange_Contradict:
		return "contradicted: " + settlement(what.Contradict)
	}
	return "changed"
}
