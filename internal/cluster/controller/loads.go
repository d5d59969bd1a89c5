package controller

import (
	"math"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

const (
	// A site's load is steady once its sum has kept within steadyShare for steadyFor, which outlasts a server's count.
	steadyShare = 0.1
	steadyFor   = 3 * time.Second
)

// steadyLoads keeps the shards' loads of the last time that the site's was steady. Servers count at different
// moments, so while it rises or falls they seem uneven, and to move leaders then only adds work.
type steadyLoads struct {
	loads []uint32
	// level is the sum at since.
	level float64
	since time.Duration
}

// apply replaces the reports with copies that have the steady loads.
func (s *steadyLoads) apply(reports []*pb.GroupReport, now time.Duration) {
	if len(s.loads) != len(reports) {
		s.loads = make([]uint32, len(reports))
	}
	sum := 0.0
	for _, report := range reports {
		sum += float64(report.GetLoad())
	}
	if math.Abs(sum-s.level) > steadyShare*s.level {
		s.level, s.since = sum, now
	}
	for i, report := range reports {
		switch {
		case report == nil:
		case now-s.since >= steadyFor:
			s.loads[i] = report.Load
		case s.loads[i] != report.Load:
			reports[i] = report.CloneVT()
			reports[i].Load = s.loads[i]
		}
	}
}
