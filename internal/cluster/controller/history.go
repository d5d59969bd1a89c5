package controller

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// describeRepair fills in what history a server lacks, and says it in words.
func describeRepair(m *pb.SiteMap, host *tesselv1.HostStatus, report *pb.HistoryReport) (problems []string) {
	if disputed := report.GetDisputed(); disputed != "" {
		problems = append(problems, fmt.Sprintf("%s: %s differs from the entries that this server saved, which it keeps", host.Name, disputed))
	}
	if why := report.GetUnreadKeys(); why != "" {
		problems = append(problems, fmt.Sprintf("%s: claims of keys wait: %s", host.Name, why))
	}
	repair := &tesselv1.Repair{BytesPerSecond: report.GetBytesPerSecond()}
	var shards []uint32
	var awaited []uint64
	for _, shard := range slices.Sorted(maps.Keys(report.GetShards())) {
		lacking := report.Shards[shard]
		if lacking.Missing == 0 || int(shard) >= len(m.GetGroups()) {
			continue
		}
		shards, repair.Segments, repair.Bytes = append(shards, shard), repair.Segments+lacking.Missing, repair.Bytes+lacking.MissingBytes
		if former := m.Groups[shard].Awaited(m.ID(host.Name)); former != nil && lacking.WaitingBytes > 0 {
			awaited, repair.WaitingBytes = append(awaited, former.Server), repair.WaitingBytes+lacking.WaitingBytes
		}
	}
	if repair.Segments == 0 {
		return problems
	}
	host.Repair = repair
	parts := []string{fmt.Sprintf("%s lacks %s of the history of %s", host.Name, mebibytes(repair.Bytes), placement.ShardList(shards))}
	if due := repair.Bytes - repair.WaitingBytes; due > 0 && repair.BytesPerSecond > 0 {
		repair.SecondsLeft = uint64(due/repair.BytesPerSecond) + 1
		parts = append(parts, fmt.Sprintf("it fetches %s a second, with about %v left", mebibytes(repair.BytesPerSecond), time.Duration(repair.SecondsLeft)*time.Second))
	}
	if len(awaited) > 0 {
		parts = append(parts, fmt.Sprintf("%s of it waits in case %s returns", mebibytes(repair.WaitingBytes), strings.Join(distinctNames(m, awaited), " or ")))
	}
	if report.Unavailable > 0 {
		parts = append(parts, fmt.Sprintf("%d of its segments cannot be fetched, such as %s", report.Unavailable, report.Obstacle))
	}
	return append(problems, strings.Join(parts, "; "))
}

func mebibytes(bytes int64) string { return fmt.Sprintf("%.1f MiB", max(float64(bytes)/(1<<20), 0.1)) }
