package render

import (
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// ParkedLine shows a parked item in a list.
func ParkedLine(p *tesselv1.Parked) string { return Text(p.Subject) + "  " + parked(p) }

// ParkedItem is ParkedLine without how the item stands.
func ParkedItem(p *tesselv1.Parked) string {
	return fmt.Sprintf("%s  %d  %s", Text(p.Subject), p.Id, inboxItem(p.Item))
}

func parked(p *tesselv1.Parked) string {
	if p.SetAside {
		return Text(p.Failure.GetReason())
	}
	line := inboxItem(p.Item)
	if p.Id != 0 {
		line = fmt.Sprintf("%d  %s", p.Id, line)
	}
	if refusal.Is(p.Failure, refusal.Retired) {
		return line + "; its subject has retired, so it can only be discarded"
	}
	if p.Failure != nil {
		line += fmt.Sprintf("; try %d failed: %s", p.Failures, Text(p.Failure.Error()))
	}
	switch {
	case p.InboxSequence != 0:
		return line + "; it is in the inbox for a try"
	case p.Behind != 0:
		return line + fmt.Sprintf("; it waits behind %d", p.Behind)
	case p.RetryInMs != 0:
		return line + "; next try in " + seconds(p.RetryInMs)
	}
	return line
}

func seconds(ms uint64) string {
	return max((time.Duration(ms) * time.Millisecond).Round(time.Second), time.Second).String()
}

// Discarded shows the answer to a discard.
func Discarded(d *tesselv1.DiscardParkedResponse) string {
	if d.Pending {
		return "It is in the inbox for a try, and will be discarded if that fails."
	}
	return "Discarded."
}

func parking(p *tesselv1.Parking) string {
	what := "request " + Text(p.Cause.GetCommand())
	if p.Request == nil {
		what = cause(p.Cause)
	}
	return because("parked "+what, p.Failure.Error())
}

// undelivered gives a line for each queue, and says how many messages are in none of them.
func undelivered(d *tesselv1.Description) (lines []string) {
	left := d.UndeliveredCount
	for _, u := range d.Undelivered {
		line := fmt.Sprintf("%d to %s, the first from #%d: %s", u.Count, Text(u.GetTo()), u.Position, Text(u.Command))
		if u.GetKey() != "" {
			line = fmt.Sprintf("%d about the key %s", u.Count, Text(u.GetKey()))
		}
		if u.Reason != "" {
			line += because("; stuck for "+seconds(u.StuckMs), u.Reason)
		}
		lines, left = append(lines, line), left-u.Count
	}
	if left > 0 {
		lines = append(lines, fmt.Sprintf("and %d more", left))
	}
	return lines
}
