package host

import (
	"bytes"
	"slices"
	"time"
)

// One action may serve many cranes, of which one is down. Only the subject or the payload can say which a commitment is for.
// So a probe is first offered down the line to one that lacks something which all the calls that failed had in common.
const (
	// offeredFor bounds how long that puts a probe off.
	offeredFor = time.Second
	// comparedBytes is how much of a payload counts.
	comparedBytes = 4 << 10
)

// common is what some calls have in common. Its zero value is that of no calls.
type common struct {
	begun bool
	// subject is empty if they have several. fields are pieces of their payloads, each up to a comma.
	subject string
	fields  [][]byte
}

func (l *common) add(subject string, payload []byte) {
	payload = payload[:min(len(payload), comparedBytes)]
	if !l.begun {
		*l = common{true, subject, bytes.SplitAfter(bytes.Clone(payload), []byte(","))}
	}
	if l.subject != subject {
		l.subject = ""
	}
	l.fields = slices.DeleteFunc(l.fields, func(field []byte) bool { return !bytes.Contains(payload, field) })
}

func (l *common) fits(subject string, payload []byte) bool {
	payload = payload[:min(len(payload), comparedBytes)]
	return (l.subject == "" || l.subject == subject) && !slices.ContainsFunc(l.fields, func(field []byte) bool { return !bytes.Contains(payload, field) })
}

// offerProbe begins to offer a probe that has fallen due down the line. The caller holds the lock.
func (s *slots) offerProbe() {
	timer := s.probeTimer
	s.offers = s.untried.waiters.Len() + 1
	time.AfterFunc(offeredFor, func() {
		s.mu.Lock()
		if s.probeTimer == timer {
			s.offers = 0
		}
		s.mu.Unlock()
		s.give(0)
	})
}
