package render

import (
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func refusedMessage(r *tesselv1.RefusedMessage) string {
	return because(fmt.Sprintf("#%d  %s to %s, at %s", r.FromPosition, Text(r.Command), Text(r.To), moment(r.Time)), r.Refusal.Error())
}

func discardedMessages(d *tesselv1.DiscardedMessages) string {
	return because(fmt.Sprintf("%s discarded by %s", whichMessages(d), Text(d.GetBy())), d.GetReason())
}

func discardedParked(p *tesselv1.Parked) string {
	return fmt.Sprintf("%d  %s, %s", p.Id, inboxItem(p.Item), Text(p.Failure.GetReason()))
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
		text += " The sender has retired, so only its description records this."
	}
	return text
}
