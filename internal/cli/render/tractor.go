package render

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// Hosts shows a site's servers and workers, and then its tractors.
func Hosts(status *tesselv1.SiteStatus) string {
	var s sheet
	hostTable(&s, status.Hosts)
	if len(status.Tractors) > 0 {
		table := tabwriter.NewWriter(&s, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "\n  TRACTOR\tSUBJECT\tHOLDS IT\tLINK\tBACKLOG")
		for _, t := range status.Tractors {
			holds := "no"
			if t.Holds {
				holds = "yes"
			}
			fmt.Fprintf(table, "  %s\t%s\t%s\t%s\t%s\n", Text(t.Name), Text(cmp.Or(t.Subject, "-")), holds, link(t), backlog(t))
		}
		_ = table.Flush() // A strings.Builder does not fail.
	}
	return s.text()
}

func link(t *tesselv1.TractorStatus) string {
	if t.Server == "" && version.TooOld(t.Version) {
		return fmt.Sprintf("refused until it is upgraded from version %d", t.Version)
	}
	if t.SilentSinceStart {
		return "silent since before " + moment(t.SilentSince)
	}
	if t.Server == "" {
		return "silent since " + moment(t.SilentSince)
	}
	if t.ActionsWaitUntil != nil {
		return "linked to " + Text(t.Server) + ", starts no action until " + moment(t.ActionsWaitUntil)
	}
	return "linked to " + Text(t.Server)
}

func backlog(t *tesselv1.TractorStatus) string {
	if t.Server == "" {
		return "unknown"
	}
	return fmt.Sprintf("%d steps, %d bytes", t.BacklogSteps, t.BacklogBytes)
}

func fleet(tractors []*tesselv1.TractorStatus) string {
	silent := 0
	for _, t := range tractors {
		if t.Server == "" {
			silent++
		}
	}
	if len(tractors) == 0 {
		return ""
	}
	return fmt.Sprintf("%d linked, %d silent", len(tractors)-silent, silent)
}

// tractor says how a subject's tractor stands, and what it may do by itself.
func tractor(d *tesselv1.Description) (lines []string) {
	if t := d.Tractor; t != nil {
		lines = append(lines, Text(t.Name)+", "+link(t))
		if t.Server != "" && t.BacklogSteps > 0 {
			lines = append(lines, "has yet to sync "+backlog(t))
		}
	}
	for _, c := range d.Owes {
		if d.Holder.IsTractor() && c.State == tesselv1.CommitmentState_OPEN && c.Release.GetRun() == d.Run {
			lines = append(lines, "holds the release of "+Text(c.Id))
		}
	}
	return lines
}

func actionWait(wait *tesselv1.ActionWait) string {
	if wait == nil {
		return ""
	}
	return "none starts until " + moment(wait.Until) + ": " + Text(wait.Cause)
}

// awaited says what else a timer waits for.
func awaited(when *tesselv1.TractorPresence) string {
	switch {
	case when == nil:
		return ""
	case when.Silent:
		return " once " + Text(when.Subject) + " is silent"
	default:
		return " once " + Text(when.Subject) + " is heard"
	}
}

// counted is "" for none.
func counted(count uint64, format string) string {
	if count == 0 {
		return ""
	}
	return fmt.Sprintf(format, count)
}

// Rejected shows a rejected step, and why it was.
func Rejected(step *tesselv1.RejectedStep) string {
	return marked("rejected", step.Entry) + "\n" + because("            reason", step.Reason)
}

// Page shows a page of a journal, with each entry marked as saved or provisional.
func Page(page *tesselv1.JournalPage) string {
	var lines []string
	if page.Withdrawn {
		lines = append(lines, "withdrawn   the provisional entries above, unless they come again as saved")
	}
	for _, e := range page.Entries {
		lines = append(lines, marked("saved", e.Entry))
	}
	for _, e := range page.Provisional {
		lines = append(lines, marked("provisional", e.Entry))
	}
	return strings.Join(lines, "\n")
}

func marked(mark string, e *tesselv1.Entry) string {
	var s sheet
	s.add(mark, strings.Split(Entry(e), "\n")...)
	return s.text()
}
