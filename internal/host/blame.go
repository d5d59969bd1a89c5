package host

import (
	"time"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A state's events, decoder and encoder also run on standbys, where no trial counts a death. So a process that follows such a death
// names each standby in a mark while it is young. Once a mark has blamed a state, young hosts run its code only in a load that is on trial.
// See journal/deadly-states.md.

// suspectDigest is never 0.
func suspectDigest(subject string, input pb.TrialInput) uint32 {
	return uint32(chain.Digest(subject, "", []byte{byte(input)})) | 1
}

// blamed reports whether a server died in the code of a subject's state. Only young hosts ask, so that a bystander gets its standbys back.
func (h *Host) blamed(subject string) bool {
	// This runs for each standby that is weighed, and only young reads the clock.
	mayBeYoung := time.Duration(h.sweptAt.Load()) < h.startedAt+youngFor
	return h.diedIn != nil && mayBeYoung && h.diedIn(suspectDigest(subject, pb.TrialInput_JOURNAL_INPUT)) && h.young()
}

// wary reports whether standbys must be named. f may be nil.
func (f *follower) wary() bool {
	return f != nil && f.followsDeath && f.host.markSuspect != nil && f.host.young()
}

// named runs a kind's code on a standby. A wary follower leaves one behind that it may not mark, as when it is blamed.
func (f *follower) named(s *standby, code func()) {
	if !f.wary() {
		code()
	} else if unmark := f.host.markSuspect(suspectDigest(s.subject, pb.TrialInput_JOURNAL_INPUT)); unmark != nil {
		defer unmark()
		code()
	}
}
