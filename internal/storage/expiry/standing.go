package expiry

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/shard/replica"
)

// Standing is a leader's account of its shard, for an operator. It needs no keeper, since this server may have no setting.
func Standing(r *replica.Replica, m *pb.SiteMap, view *membership.View, now time.Time) (*pb.ExpiryStanding, error) {
	all, names := new(tesselv1.Expiry), serversOf(m, view)
	for _, name := range names {
		all.PeriodMs = max(all.PeriodMs, view.Heard[name].GetHistoryExpiry().GetPeriodMs())
	}
	all.OtherServers = slices.DeleteFunc(names, func(name string) bool { return view.Heard[name].GetHistoryExpiry().GetPeriodMs() == all.PeriodMs })
	row, own := r.State().Expiry(), view.Heard[r.Roster.Name()].GetHistoryExpiry()
	part := &tesselv1.ShardExpiry{
		Shard: r.Shard(), ConfirmedMs: shard.PeriodIn(m.GetEra()+shard.FirstEra, row), ExpiredEntries: row.GetFloor().GetThrough(), ExpiredByUnixMs: row.GetSealedUnixMs(),
		Hold: own.GetHolds()[r.Shard()], ArchiveHold: own.GetArchiveHolds()[r.Shard()],
	}
	if all.Shards = append(all.Shards, part); all.PeriodMs > 0 {
		if err := r.State().CountDueHistory(r.Now(), all.PeriodMs, part); err != nil {
			return nil, err
		}
	}
	earliest, err := r.State().NextWord()
	if err != nil {
		return nil, err
	}
	given := max(now.UnixMilli(), earliest)
	return &pb.ExpiryStanding{Expiry: all, Offer: Confirmation(m, 0, time.UnixMilli(given)).GetKeepHistory()}, nil
}

// Warnings gives the status one line for the servers' history and one for the archive's, if something holds it back.
func Warnings(m *pb.SiteMap, view *membership.View) (lines []string) {
	holds, archiveHolds := map[uint32]string{}, map[uint32]string{}
	for _, name := range serversOf(m, view) {
		report := view.Heard[name].GetHistoryExpiry()
		maps.Copy(holds, report.GetHolds())
		maps.Copy(archiveHolds, report.GetArchiveHolds())
	}
	add := func(what string, holds map[uint32]string) {
		if len(holds) > 0 {
			first := slices.Min(slices.Collect(maps.Keys(holds)))
			lines = append(lines, fmt.Sprintf("%s in %d shards; in shard %d, %s; see tessel history show", what, len(holds), first, holds[first]))
		}
	}
	add("old history does not expire", holds)
	add("the archive keeps expired history", archiveHolds)
	return lines
}
