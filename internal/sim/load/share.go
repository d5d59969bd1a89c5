package load

import (
	"fmt"
	"slices"

	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// Share is the part of the traffic that one process makes: the subjects whose
// number leaves Index when divided by Of, and their readers.
type Share struct {
	Index, Of int
	// Site, if set, limits it to that site's subjects.
	Site *scenario.Site
}

// Whole is all of the traffic.
var Whole = Share{Of: 1}

// Has reports whether a subject is in the share.
func (s Share) Has(subject uint32) bool {
	return int(subject)%s.Of == s.Index && (s.Site == nil || s.Site.Has(subject))
}

// Only keeps the subjects that are in the share.
func (s Share) Only(subjects []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(subjects), func(subject uint32) bool { return !s.Has(subject) })
}

// First holds for one share of a run, which does what is done only once.
func (s Share) First() bool {
	return s.Index == 0 && (s.Site == nil || slices.Contains(s.Site.Servers, 0))
}

// Name keeps the share's part of a record apart from those of the others.
func (s Share) Name(part string) string {
	if s.Site != nil {
		part += "-at-" + s.Site.Name
	}
	return fmt.Sprintf("%s-%d", part, s.Index+1)
}
