package render

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Receipt shows how a request ended.
func Receipt(r *tesselv1.Receipt) string {
	var s sheet
	s.add("status", word(r.Status))
	if r.Position != 0 {
		s.add("position", fmt.Sprintf("%d, in epoch %d", r.Position, r.Epoch))
	}
	s.add("request", Text(r.RequestId))
	s.add("reply", Data(r.Data))
	for i, id := range r.Commitments {
		s.add("commitment", Text(id))
		if i < len(r.Settlements) {
			s.add("  state", settlementSoFar(r.Settlements[i]))
			s.add("  answer", Data(r.Settlements[i].Data))
		}
	}
	return s.text()
}

// settlementSoFar shows a settlement in a receipt, whose wait may have run out.
func settlementSoFar(s *tesselv1.Settlement) string {
	switch {
	case s.State.Settled():
		return settlement(s)
	case s.State == tesselv1.CommitmentState_COMMITMENT_STATE_UNSPECIFIED:
		return because("not known", s.Reason)
	}
	return because(State(s.State), s.Reason)
}

// Description shows who a subject is, what it did and what it owes.
func Description(d *tesselv1.Description) string {
	return describe(d, fmt.Sprintf("%s (shard %d)", Text(d.Subject), d.Shard))
}

// OnBoard is Description for a tractor's own answer, which does not know the shard.
func OnBoard(d *tesselv1.Description) string { return describe(d, Text(d.Subject)) }

func describe(d *tesselv1.Description, title string) string {
	var s sheet
	s.add("subject", title)
	if d.Retired {
		s.add("retired", fmt.Sprintf("for good, in epoch %d", d.Epoch))
	} else {
		s.add("held by", fmt.Sprintf("%s, in epoch %d", host(d.Holder), d.Epoch))
	}
	s.add("pinned to", Text(d.PinnedTo))
	s.add("labels", labels(d.Labels))
	s.add("due", due(d.Due))
	s.add("tractor", tractor(d)...)
	s.add("actions", actionWait(d.ActionWait))
	s.add("head", fmt.Sprintf("position %d, hash %x", d.Position, d.Hash))
	s.add("expired", counted(d.HistoryBegins.GetAfter(), "the first %d entries"))
	s.add("provisional", counted(d.ProvisionalCount, "the last %d entries"))
	s.add("rejected", counted(d.RejectedCount, "%d steps, which tessel subject rejected lists"))
	s.add("did", list(d.Recent, 0, func(e *tesselv1.JournalEntry) string { return Entry(e.Entry) })...)
	if d.OwesCount+d.ParkedCount+d.UndeliveredCount == 0 && len(d.Unanswered) == 0 && len(d.Parked) == 0 {
		s.add("owes", "nothing")
	}
	s.add("owes", list(d.Owes, d.OwesCount, func(c *tesselv1.Commitment) string {
		return fmt.Sprintf("%s  %s  %s", Text(c.Id), State(c.State), purpose(c))
	})...)
	s.add("undelivered", undelivered(d)...)
	s.add("refused", list(d.RefusedMessages, 0, refusedMessage)...)
	s.add("discarded", append(list(d.DiscardedMessages, 0, discardedMessages), list(d.DiscardedParked, 0, discardedParked)...)...)
	s.add("dropped", counted(d.DroppedMessages, "late messages: %d"))
	s.add("parked", list(d.Parked, d.ParkedCount, parked)...)
	s.add("inbox", list(d.Inbox, d.InboxCount, func(item *tesselv1.InboxItem) string {
		return fmt.Sprintf("%d  %s", item.Sequence, inboxItem(item))
	})...)
	s.addQuestions(d)
	s.add("timers", list(d.Timers, 0, setTimer)...)
	return s.text()
}

// list gives the items' lines, and says how many of total were left out.
func list[T any](items []T, total uint32, show func(T) string) (lines []string) {
	for _, item := range items {
		lines = append(lines, strings.Split(show(item), "\n")...)
	}
	if more := int(total) - len(items); more > 0 {
		lines = append(lines, fmt.Sprintf("and %d more", more))
	}
	return lines
}

func host(h *tesselv1.Host) string {
	if h == nil {
		return "no host"
	}
	return word(h.Class) + " " + Text(h.Name)
}

// Entry shows a journal entry, with a line for each thing in it.
func Entry(e *tesselv1.Entry) string {
	head := fmt.Sprintf("#%-3d epoch %-2d %s  ", e.Position, e.Epoch, e.Time.AsTime().Format("2006-01-02T15:04:05.000Z"))
	return head + strings.Join(Facts(e), "\n"+strings.Repeat(" ", len(head)))
}

// FeedEntry is an entry with its subject's id before each of its lines.
func FeedEntry(e *tesselv1.FeedEntry) string {
	name := Text(e.Subject) + "  "
	return name + strings.ReplaceAll(Entry(e.Entry), "\n", "\n"+name)
}

// Facts lists what an entry holds.
func Facts(e *tesselv1.Entry) (facts []string) {
	if byShard := e.Retires != nil && e.Begin.GetHost().GetClass() == 0; e.Begin != nil && !byShard {
		facts = append(facts, "epoch begins on "+host(e.Begin.Host))
		if e.Begin.Takeover != "" {
			facts = append(facts, Text(e.Begin.Takeover))
		}
	}
	if e.Cause != nil {
		facts = append(facts, cause(e.Cause))
	}
	switch refused := e.Request.GetRefusal(); {
	case refused != nil:
		facts = append(facts, because("refused "+Text(e.Request.Command), refused.Error()))
	case e.Request != nil:
		facts = append(facts, "request "+Text(e.Request.Command))
	case e.Parked != nil:
		facts = append(facts, parking(e.Parked))
	case e.Takes != 0 && e.Cause == nil:
		facts = append(facts, fmt.Sprintf("took item %d from the inbox", e.Takes))
	}
	for _, event := range e.Events {
		facts = append(facts, "event "+named(event.Type, event.Data))
	}
	for _, c := range e.Commitments {
		facts = append(facts, "commitment "+Text(c.Id)+" "+change(c))
		if c.HandlerFailure != "" {
			facts = append(facts, because("its handler failed", c.HandlerFailure))
		}
	}
	for _, m := range e.Messages {
		facts = append(facts, message(m, "to "+Text(m.To)))
	}
	facts = append(facts, timerFacts(e)...)
	if facts = append(facts, labelFacts(e)...); e.Discarded != nil {
		facts = append(facts, discardedMessages(e.Discarded))
	}
	for _, ruling := range e.OvertakenRulings {
		facts = append(facts, overtakenRuling(ruling))
	}
	if e.EndsEcho != nil {
		facts = append(facts, because("echo ended by "+Text(e.EndsEcho.By), e.EndsEcho.Reason))
	}
	if e.HandOver != nil {
		facts = append(facts, because(strings.TrimSuffix("handed over to "+Text(e.HandOver.To), " to "), e.HandOver.Reason))
	}
	if e.Undated != nil {
		facts = append(facts, "undated: at this time or later")
	}
	if e.RetiresLater {
		facts = append(facts, "decided to retire")
	}
	if by := e.Retires.GetBy(); e.Retires != nil {
		facts = append(facts, because(strings.TrimSuffix("retired by "+Text(by), " by "), e.Retires.Reason))
	}
	return facts
}

func overtakenRuling(r *tesselv1.OvertakenRuling) string {
	return "overtaken ruling on commitment " + Text(r.GetCommitment()) + ": " + settlement(r.GetSettlement())
}

// Retired shows the answer to an operator's retirement, or its dry run.
func Retired(r *tesselv1.RetireSubjectResponse) string {
	if r.Position == 0 {
		return Text(r.Subject) + "  can be retired"
	}
	return fmt.Sprintf("%s  retired at position %d", Text(r.Subject), r.Position)
}

func cause(c *tesselv1.Cause) string {
	if c.Question != nil {
		return questionCause(c)
	}
	if c.SetAt != 0 {
		return fmt.Sprintf("timer %s fired on board: %s", Text(c.Timer), Text(c.Command))
	}
	if c.From == "" {
		return fmt.Sprintf("timer %s fired: %s", Text(c.Timer), Text(c.Command))
	}
	return fmt.Sprintf("message from %s #%d: %s", Text(c.From), c.FromPosition, Text(c.Command))
}

func timer(t *tesselv1.Timer) string {
	if t.GetDue() == nil {
		return Text(t.GetName()) + " cancelled"
	}
	return fmt.Sprintf("%s, due %s%s: %s", Text(t.Name), moment(t.Due), awaited(t.When), named(t.Command, t.Data))
}

func setTimer(t *tesselv1.SetTimer) string {
	if t.EchoMs > 0 {
		return timer(t.Timer) + " (an echo)"
	}
	return timer(t.Timer)
}

func inboxItem(item *tesselv1.InboxItem) string {
	switch what := item.Item.(type) {
	case *tesselv1.InboxItem_Request:
		return "request " + named(what.Request.GetCommand(), what.Request.GetData())
	case *tesselv1.InboxItem_Message:
		return message(what.Message, "from "+Text(what.Message.GetFrom()))
	case *tesselv1.InboxItem_Timer:
		return "timer " + Text(what.Timer.GetName()) + " fired"
	case *tesselv1.InboxItem_Overdue:
		return "commitment " + Text(what.Overdue) + " is overdue"
	case *tesselv1.InboxItem_HandlerRetry:
		return "run the handler of commitment " + Text(what.HandlerRetry.GetCommitment()) + " again"
	case *tesselv1.InboxItem_Report:
		return "report on commitment " + Text(what.Report.GetCommitment())
	case *tesselv1.InboxItem_Silence:
		return "the report on commitment " + Text(what.Silence.GetCommitment()) + " is late"
	case *tesselv1.InboxItem_Ruling:
		return "ruling on commitment " + Text(what.Ruling.GetCommitment()) + ": " + settlement(what.Ruling.GetSettlement())
	case *tesselv1.InboxItem_OvertakenRuling:
		return overtakenRuling(what.OvertakenRuling)
	case *tesselv1.InboxItem_Discarded:
		return discardedMessages(what.Discarded)
	case *tesselv1.InboxItem_Cancel:
		return because("wish to cancel commitment "+Text(what.Cancel.GetCommitment()), what.Cancel.GetReason())
	case *tesselv1.InboxItem_EndEcho:
		return because("ruling that ends its echo", what.EndEcho.GetReason())
	case *tesselv1.InboxItem_Verdict:
		return "verdict on the key of commitment " + Text(what.Verdict.GetCommitment())
	case *tesselv1.InboxItem_Move:
		return "wish to move to " + Text(cmp.Or(what.Move.GetHandOver().GetTo(), "any server"))
	case *tesselv1.InboxItem_RunEnded:
		return because(fmt.Sprintf("run %016x ended", what.RunEnded.GetRun()), what.RunEnded.GetReason())
	}
	return fmt.Sprintf("item %d", item.Sequence)
}
