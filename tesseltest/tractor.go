package tesseltest

import (
	"slices"
	"sort"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Silence makes the tractor of a subject silent, for the timers that wait for that. Until then each counts as heard.
// The subject itself goes on, as it would on board.
func (s *Site) Silence(tractor string) {
	s.t.Helper()
	s.silent[tractor] = true
	s.settle()
}

// Hear undoes Silence.
func (s *Site) Hear(tractor string) {
	s.t.Helper()
	delete(s.silent, tractor)
	s.settle()
}

// TakeOver has a server decide for a subject from now on, so its new on-board actions wait. Until then each subject counts as on board.
func (s *Site) TakeOver(subject string) {
	s.auditor.mu.Lock()
	defer s.auditor.mu.Unlock()
	s.auditor.ashore = append(s.auditor.ashore, subject)
}

// FindsKeyUsed ends a lookup under way: the action was carried out. The answer may be nil.
func (c *Commitment) FindsKeyUsed(answer []byte) {
	c.site.t.Helper()
	c.end(kind.KeyUsed(answer))
}

// FindsKeyClosed ends a lookup under way: the action never ran, and now cannot.
func (c *Commitment) FindsKeyClosed() {
	c.site.t.Helper()
	c.end(kind.KeyClosed("the key is closed"))
}

// fireByPresence does what a shard's leader does for the timers that wait for tractors. It reports whether any fired.
func (s *Site) fireByPresence() bool {
	s.t.Helper()
	due := s.dueByPresence(s.Now())
	for _, fire := range due {
		s.must(s.cluster.command(fire))
	}
	return len(due) > 0
}

func (s *Site) dueByPresence(by time.Time) []*pb.Command {
	s.t.Helper()
	due, err := s.cluster.shard.DueByPresence(by.UnixMilli(), func(want *tesselv1.TractorPresence) bool { return want.Silent == s.silent[want.Subject] })
	s.must(err)
	return due
}

// nextByPresence returns the first millisecond at which such a timer fires, or else limit.
func (s *Site) nextByPresence(limit time.Time) time.Time {
	now := s.Now().Truncate(time.Millisecond)
	after := func(ms int) time.Time { return now.Add(time.Duration(ms+1) * time.Millisecond) }
	span := int(limit.Sub(now).Milliseconds())
	if first := sort.Search(span, func(ms int) bool { return len(s.dueByPresence(after(ms))) > 0 }); first < span {
		return after(first)
	}
	return limit
}

// startableHere lets the one host, which is a server, start the actions of a subject that counts as on board.
func startableHere(opens []kind.Open) []kind.Open {
	opens = slices.Clone(opens)
	for i := range opens {
		opens[i].Promise = opens[i].Promise.CloneVT()
		opens[i].Promise.OnBoard = false
	}
	return opens
}
