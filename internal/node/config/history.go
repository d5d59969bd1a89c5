package config

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/internal/core/limits"
)

const (
	leastSegmentKiB = 4
	mostSegmentKiB  = 256 << 10
)

func (s *Server) historySettings() []Setting {
	return []Setting{
		duration("history_wait", "how long a server may be silent before its history is rebuilt elsewhere (default 15m)", &s.HistoryWait),
		text("keep_history", "how long entries are kept, such as 30d, once tessel history expire has confirmed it (default: for good)", &s.KeepHistory),
		number("segment_kib", "how much of a shard's entries is sealed at a time (default: 8 to 32 MiB)", &s.SegmentKiB),
	}
}

func (s Server) checkHistory() error {
	switch {
	case s.HistoryWait < 0:
		return fmt.Errorf("history_wait is %v; it cannot be negative", s.HistoryWait)
	case s.SegmentKiB != 0 && (s.SegmentKiB < leastSegmentKiB || s.SegmentKiB > mostSegmentKiB):
		return fmt.Errorf("segment_kib is %d; it must be from %d to %d", s.SegmentKiB, leastSegmentKiB, mostSegmentKiB)
	}
	_, err := s.HistoryPeriod()
	return err
}

// mostHistoryDays keeps a period within a time.Duration.
const mostHistoryDays = 100 * 365

// HistoryPeriod reads KeepHistory. It is 0 if entries are kept for good.
func (s Server) HistoryPeriod() (time.Duration, error) {
	const day = 24 * time.Hour
	if s.KeepHistory == "" {
		return 0, nil
	}
	period, err := time.ParseDuration(s.KeepHistory)
	if text, inDays := strings.CutSuffix(s.KeepHistory, "d"); inDays {
		var days uint64
		days, err = strconv.ParseUint(text, 10, 32)
		period = time.Duration(min(days, mostHistoryDays+1)) * day
	}
	switch {
	case err != nil || period > mostHistoryDays*day:
		return 0, fmt.Errorf("keep_history is %q; give up to %d days, such as 30d, or hours, such as 72h", s.KeepHistory, mostHistoryDays)
	case period < limits.LeastHistory:
		return 0, fmt.Errorf("keep_history is %q; it must be at least %v, for which a request's result is remembered; leave it out to keep all", s.KeepHistory, limits.LeastHistory)
	}
	return period, nil
}

func duration(key, help string, field *time.Duration) Setting {
	return Setting{Key: key, Help: help, set: func(v string) (err error) {
		*field, err = time.ParseDuration(v)
		return err
	}}
}
