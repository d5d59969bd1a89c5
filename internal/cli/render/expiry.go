package render

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Expiry shows how much of a site's history has expired, how much is due, and what holds that back.
func Expiry(e *tesselv1.Expiry) string {
	var s sheet
	var all tesselv1.ShardExpiry
	var confirmed, holds []string
	for _, shard := range e.Shards {
		all.ExpiredEntries, all.ExpiredByUnixMs = all.ExpiredEntries+shard.ExpiredEntries, max(all.ExpiredByUnixMs, shard.ExpiredByUnixMs)
		all.DueEntries, all.DueBytes, all.DueByUnixMs = all.DueEntries+shard.DueEntries, all.DueBytes+shard.DueBytes, max(all.DueByUnixMs, shard.DueByUnixMs)
		if period := periodOf(shard.ConfirmedMs); !slices.Contains(confirmed, period) {
			confirmed = append(confirmed, period)
		}
		if shard.Hold != "" {
			holds = append(holds, fmt.Sprintf("shard %d: %s", shard.Shard, Text(shard.Hold)))
		}
		if shard.ArchiveHold != "" {
			holds = append(holds, fmt.Sprintf("shard %d, in the archive: %s", shard.Shard, Text(shard.ArchiveHold)))
		}
	}
	savedBy := func(unixMS int64) string { return time.UnixMilli(unixMS).UTC().Format(time.RFC3339) }
	s.add("site", Text(e.Site))
	s.add("keep_history", periodOf(e.PeriodMs))
	s.add("differs on", Text(strings.Join(e.OtherServers, ", ")))
	s.add("confirmed", strings.Join(confirmed, " in some shards, "))
	if all.ExpiredEntries == 0 {
		s.add("expired", "nothing")
	} else {
		s.add("expired", fmt.Sprintf("%d entries; all that were saved after %s are left", all.ExpiredEntries, savedBy(all.ExpiredByUnixMs)))
	}
	if all.DueEntries == 0 {
		s.add("due", "nothing yet")
	} else {
		s.add("due", fmt.Sprintf("%d entries in %.1f MiB, saved by %s", all.DueEntries, float64(all.DueBytes)/(1<<20), savedBy(all.DueByUnixMs)))
	}
	s.add("held back", holds...)
	return s.text()
}

func periodOf(ms uint64) string {
	const day = 24 * time.Hour
	switch period := time.Duration(ms) * time.Millisecond; {
	case period == 0:
		return "none"
	case period%day == 0:
		return fmt.Sprintf("%dd", period/day)
	default:
		return period.String()
	}
}
