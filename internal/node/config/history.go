package config

import (
	"fmt"
	"time"
)

const (
	leastSegmentKiB = 4
	mostSegmentKiB  = 256 << 10
)

func (s *Server) historySettings() []Setting {
	return []Setting{
		duration("history_wait", "how long a server may be silent before its history is rebuilt elsewhere (default 15m)", &s.HistoryWait),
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
	return nil
}

func duration(key, help string, field *time.Duration) Setting {
	return Setting{Key: key, Help: help, set: func(v string) (err error) {
		*field, err = time.ParseDuration(v)
		return err
	}}
}
