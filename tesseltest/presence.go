package tesseltest

import (
	"sort"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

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
	due, err := s.cluster.shard.DueByPresence(by.UnixMilli(), func(want *tesselv1.TractorPresence) bool { return want.Silent == s.fleet.of(want.Subject).silent })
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
