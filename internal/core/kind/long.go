package kind

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// LongTargets has, by name, the kinds whose callers choose among targets of which some are long.
// Version 4 knows those targets too, and would take their acceptances for success.
type LongTargets map[string]Hosted

// LongTargetsOf is empty unless some target is long.
func LongTargetsOf(kinds []Hosted) LongTargets {
	long := LongTargets{}
	for _, hosted := range kinds {
		for _, within := range hosted.ReportWithin {
			if within > 0 && hosted.TargetsIn != nil {
				long[hosted.Kind.Name()] = hosted
			}
		}
	}
	return long
}

// Has reports whether an action of a subject is one of them.
func (long LongTargets) Has(id, action string) bool { return long.of(id).ReportWithin[action] > 0 }

// AskedBy reports whether a request names one.
func (long LongTargets) AskedBy(req *tesselv1.SendRequest) bool {
	if len(long) == 0 {
		return false
	}
	hosted := long.of(req.Subject)
	isLong := func(target string) bool { return hosted.ReportWithin[target] > 0 }
	return hosted.TargetsIn != nil && slices.ContainsFunc(hosted.TargetsIn(req.Command, req.Data), isLong)
}

func (long LongTargets) of(id string) Hosted {
	parsed, _ := subject.Parse(id)
	return long[parsed.Kind]
}
