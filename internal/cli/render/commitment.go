package render

import (
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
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
	if c.AwaitingKey {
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
	if c.LastFailure != "" {
		flags = append(flags, "last try: "+Text(c.LastFailure))
	}
	if c.Overdue {
		flags = append(flags, "overdue")
	}
	if c.CancelRequested {
		flags = append(flags, calledOff[c.Unmet])
	}
	if c.PendingRuling != nil {
		flags = append(flags, "ruling pending")
	}
	if c.Contradiction != nil {
		flags = append(flags, "contradicted")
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
	s.add("evidence", settlement(c.Contradiction))
	s.add("handler", Text(c.HandlerFailure))
	return s.text()
}

// Decided shows the answer to an operator's decision.
func Decided(d *tesselv1.Decided) string {
	if d.Pending {
		return Commitment(d.Commitment) + "\nThe decision is saved, and waits for the subject's host to apply it."
	}
	if !d.Commitment.GetState().Settled() {
		return Commitment(d.Commitment) + "\nIt is not cancelled: its action may have started."
	}
	return Commitment(d.Commitment)
}

func settlement(s *tesselv1.Settlement) string {
	if s == nil {
		return ""
	}
	return because(fmt.Sprintf("%s (%s, by %s)", State(s.State), word(s.Basis), Text(s.By)), s.Reason)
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
	case *tesselv1.CommitmentChange_Release:
		return "released to this host"
	case *tesselv1.CommitmentChange_HandBack:
		return because("handed back unstarted", c.Failure)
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
	case *tesselv1.CommitmentChange_Overdue:
		return "overdue"
	case *tesselv1.CommitmentChange_HandlerRetried:
		return "its handler ran again"
	case *tesselv1.CommitmentChange_Contradict:
		return "contradicted: " + settlement(what.Contradict)
	}
	return "changed"
}
