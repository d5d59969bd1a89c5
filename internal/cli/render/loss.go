package render

import (
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Loss shows what a site may have lost, and what waits for an operator.
func Loss(loss *tesselv1.Loss) string {
	at := func(unixMS int64) string { return time.UnixMilli(unixMS).UTC().Format(time.RFC3339) }
	var s sheet
	s.add("site", Text(loss.Site))
	if loss.UnixMs == 0 {
		s.add("lost", "no steps")
	} else {
		s.add("lost", fmt.Sprintf("what was saved between %s and %s", at(loss.SinceUnixMs), at(loss.UnixMs)))
	}
	switch {
	case len(loss.OpenShards) > 0:
		s.add("open", fmt.Sprintf("new claims of keys wait in shards %v; see tessel loss close", loss.OpenShards))
	case loss.ClosedBy != "":
		s.add("closed", fmt.Sprintf("by %s: %s", Text(loss.ClosedBy), Text(loss.ClosedReason)))
	case loss.UnixMs != 0:
		s.add("closed", "claims of keys go on")
	}
	s.add("awaits", listOf(loss.AwaitedTractors, func(a *tesselv1.AwaitedTractor) string {
		return fmt.Sprintf("%s, which held %s, for up to %v", Text(a.Name), Text(a.Subject), (time.Duration(a.LeaseMs) * time.Millisecond).Round(time.Second))
	})...)
	if until := loss.NeedsDatesUntilUnixMs; until != 0 {
		s.add("dates", "a request under a caller's own id needs one until "+at(until))
	}
	s.add("no copy", listOf(loss.Waiting, lostFiles)...)
	if len(loss.Waiting) > 0 {
		s.add("", "put a copy back, or go on without with tessel loss close --write-off")
	}
	s.add("written off", listOf(loss.WrittenOff, lostFiles)...)
	return s.text()
}

func lostFiles(lost *tesselv1.LostFiles) string {
	switch m := lost.GetMessages(); {
	case m != nil:
		return fmt.Sprintf("the messages to %s in entries %d to %d of %s", Text(m.To), m.FirstPosition, m.LastPosition, Text(m.From))
	case lost.GetRecheck():
		return fmt.Sprintf("entries of shard %d whose keys were to be checked after an upgrade", lost.Shard)
	default:
		return fmt.Sprintf("used keys of shard %d, in %s", lost.Shard, Text(lost.GetKeysFile()))
	}
}

func listOf[T any](items []T, words func(T) string) (lines []string) {
	for _, item := range items {
		lines = append(lines, words(item))
	}
	return lines
}
