package history

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/replica"
	"github.com/tessel-freight/tessel/internal/store/segment"
	"github.com/tessel-freight/tessel/internal/wait"
)

const (
	// recountEvery lets a survey follow the archive's choices, which no count shows.
	recountEvery = 30 * time.Second
	// progressEvery spaces the reports that only show progress, since each is news to the whole site.
	progressEvery = time.Second
)

// survey is what this server lacks of one shard's history.
type survey struct {
	of inventory
	at time.Duration
	// absent has what is to be fetched, the newest last. Loads read the newest.
	absent []segment.Info
	// indexes has those that can be made here.
	indexes []segment.Info
	// missing counts only the absent ones that are not archived.
	missing      uint32
	missingBytes int64
	strays       bool
}

// life is short while there is work, which the archive's word may spare.
func (s *survey) life() time.Duration {
	if len(s.absent) > 0 {
		return progressEvery
	}
	return recountEvery
}

// inventory changes whenever a survey may.
type inventory struct {
	replica        *replica.Replica
	segments, held int
	freed, losses  uint64
}

func (k *Keeper) watch(ctx context.Context) {
	for wait.Sleep(ctx, lookEvery) {
		k.Survey()
		k.discard()
		k.peers.closeIdle()
	}
}

// Survey finds what is missing, and tells the site. It must follow each start of a replica and each copy, so that none seems whole meanwhile.
func (k *Keeper) Survey() {
	k.mu.Lock()
	defer k.mu.Unlock()
	m, now := k.Map(), k.Clock.Uptime()
	for shard := range shards(m) {
		r := k.Replicas.Get(shard)
		if r == nil {
			delete(k.surveys, shard)
			continue
		}
		found := inventory{r, len(r.State().Segments()), k.folder.Count(shard), r.State().Freed(), k.folder.Losses()}
		if last := k.surveys[shard]; last == nil || last.of != found || k.Archive != nil && now-last.at >= last.life() {
			k.surveys[shard] = k.count(found, now)
		}
	}
	k.plan(m, now)
	k.announce(k.report(m), now)
}

func (k *Keeper) count(of inventory, now time.Duration) *survey {
	s, list, kept := &survey{of: of, at: now}, of.replica.State().History(), of.replica.State().Kept()
	// elsewhere has the segments that neither are here nor can be made here.
	elsewhere := map[segment.Info]bool{}
	for _, info := range list.All() {
		switch {
		case k.folder.Has(info):
			of.held--
		case info.Through <= kept && k.evicted(info):
			elsewhere[info] = true
		case info.Level == 0 && info.After >= max(of.freed, kept):
		case info.Level > 0 && !slices.ContainsFunc(list.Below(info), func(below segment.Info) bool { return elsewhere[below] }):
			s.indexes = append(s.indexes, info)
		default:
			if elsewhere[info], s.absent = true, append(s.absent, info); !k.archived(info) {
				s.missing, s.missingBytes = s.missing+1, s.missingBytes+info.Bytes
			}
		}
	}
	s.strays = of.held > 0
	return s
}

func (k *Keeper) unmadeIndexes(shard uint32) []segment.Info {
	k.Survey()
	k.mu.Lock()
	defer k.mu.Unlock()
	if s := k.surveys[shard]; s != nil {
		return s.indexes
	}
	return nil
}

// report leaves out the shards of which there is nothing to say.
func (k *Keeper) report(m *pb.SiteMap) *pb.HistoryReport {
	report := &pb.HistoryReport{Shards: map[uint32]*pb.ShardHistory{}}
	for shard, s := range k.surveys {
		said := &pb.ShardHistory{Missing: s.missing, MissingBytes: s.missingBytes}
		if place := m.Groups[shard]; len(place.Formers) > 0 && s.of.replica.IsCurrent() {
			said.Since = place.Since
		}
		if said.SizeVT() > 0 {
			report.Shards[shard] = said
		}
	}
	for info := range k.disputed {
		if s := k.surveys[info.Shard]; s == nil || info.After < s.of.freed {
			delete(k.disputed, info)
		} else if name := info.String(); report.Disputed == "" || name < report.Disputed {
			report.Disputed = name
		}
	}
	k.repair.report(report)
	return report
}

func (k *Keeper) announce(report *pb.HistoryReport, now time.Duration) {
	if report.SizeVT() == 0 {
		report = nil
	}
	if proto.Equal(report, k.announced) || onlyProgress(k.announced, report) && now-k.announcedAt < progressEvery {
		return
	}
	k.announced, k.announcedAt = report, now
	k.Roster.Announce(func(p *pb.Presence) { p.History = report })
}

func onlyProgress(before, after *pb.HistoryReport) bool {
	return before != nil && after != nil && maps.EqualFunc(before.Shards, after.Shards, func(a, b *pb.ShardHistory) bool {
		return a.Since == b.Since && (a.Missing == 0) == (b.Missing == 0)
	})
}

// discard deletes the segments of shards that have three whole replicas elsewhere, and files that lost their place in a log to others.
func (k *Keeper) discard() {
	m := k.Map()
	self := m.ID(k.Roster.Name())
	if self == 0 {
		return
	}
	for _, info := range k.folder.Damaged() {
		if info.Shard < shards(m) && (!m.Groups[info.Shard].Keeps(self) || k.evicted(info) || k.superseded(info)) {
			k.remove(info)
		}
	}
	for shard := range shards(m) {
		gone := !m.Groups[shard].HoldsHistory(self)
		if !gone && !k.hasStrays(shard) {
			continue
		}
		for _, info := range k.folder.Of(shard) {
			// The map may give the shard back while thousands of files go.
			if gone && !k.Map().Groups[shard].HoldsHistory(self) || k.superseded(info) {
				k.remove(info)
			}
		}
	}
}

// hasStrays is true once for each survey that found files which are not on the list.
func (k *Keeper) hasStrays(shard uint32) (has bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if s := k.surveys[shard]; s != nil {
		has, s.strays = s.strays, false
	}
	return has
}

// superseded is false for a file past the end of the list, which may yet come to name it.
func (k *Keeper) superseded(info segment.Info) bool {
	r := k.Replicas.Get(info.Shard)
	if r == nil {
		return false
	}
	list := r.State().History()
	return info.After < list.Through(info.Level) && !list.Has(info)
}

func (k *Keeper) remove(info segment.Info) {
	if err := k.folder.Remove(info); err != nil {
		k.Log.Warn("could not delete a segment", "segment", info.Name(), "error", err)
	}
}
