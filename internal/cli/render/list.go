package render

import (
	"cmp"
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// SubjectLine shows a subject on one line of a list.
func SubjectLine(s *tesselv1.SubjectSummary) string {
	line := fmt.Sprintf("%s  held by %s, at position %d, owes %d", Text(s.Subject), Text(cmp.Or(s.Holder.GetName(), "no host")), s.Position, s.OwesCount)
	if s.Retired {
		line = Retired(&tesselv1.RetireSubjectResponse{Subject: s.Subject, Position: s.Position})
	}
	if s.InboxCount > 0 {
		line += fmt.Sprintf(", %d in its inbox", s.InboxCount)
	}
	if s.RejectedCount > 0 {
		line += fmt.Sprintf(", %d rejected", s.RejectedCount)
	}
	if s.Due != nil {
		line += "; due " + due(s.Due)
	}
	if len(s.Labels) > 0 {
		line += "  [" + labels(s.Labels) + "]"
	}
	return line
}
