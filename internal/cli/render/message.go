package render

import (
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// mail is a message, as it is sent or as it is delivered.
type mail interface {
	GetCommand() string
	GetData() []byte
	GetQuestion() string
	GetAnswer() *tesselv1.Answer
}

// message takes the other subject with its preposition.
func message(m mail, other string) string {
	switch answer := m.GetAnswer(); {
	case answer.GetRefusal() != nil:
		return because(fmt.Sprintf("answer %s %s: refused", Text(answer.Question), Text(other)), answer.Refusal.Error())
	case answer != nil:
		return fmt.Sprintf("answer %s %s: %s", Text(answer.Question), Text(other), named("reply", m.GetData()))
	case m.GetQuestion() != "":
		return fmt.Sprintf("question %s %s: %s", Text(m.GetQuestion()), Text(other), named(m.GetCommand(), m.GetData()))
	}
	return "message " + Text(other) + ": " + named(m.GetCommand(), m.GetData())
}

func questionEnded(c *tesselv1.Cause) string {
	if c.From == "" {
		return fmt.Sprintf("question %s timed out: %s", Text(c.Question), Text(c.Command))
	}
	answer := fmt.Sprintf("answer %s from %s #%d", Text(c.Question), Text(c.From), c.FromPosition)
	if c.Command == "" {
		return answer + " is dropped"
	}
	return answer + ": " + Text(c.Command)
}

func discardedMessages(d *tesselv1.DiscardedMessages) string {
	return because(fmt.Sprintf("%s discarded by %s", whichMessages(d), Text(d.By)), d.Reason)
}

func whichMessages(d *tesselv1.DiscardedMessages) string {
	if d.GetCount() == 1 {
		return fmt.Sprintf("the message to %s from #%d", Text(d.To), d.FirstPosition)
	}
	return fmt.Sprintf("%d messages to %s from #%d to #%d", d.GetCount(), Text(d.GetTo()), d.GetFirstPosition(), d.GetLastPosition())
}

// DiscardedMessages shows the answer to a discard of messages.
func DiscardedMessages(r *tesselv1.DiscardMessagesResponse) string {
	text := "Discarded " + whichMessages(r.Discarded) + "."
	if r.Discarded.GetMayHaveArrived() {
		text += " Delivery may have been under way, so only the receiver's journal and inbox tell whether any arrived."
	}
	if r.Retired {
		text += " The sender has retired, so its journal does not record this."
	}
	return text
}
