package history

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard/replica"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

const (
	// recountEvery lets a survey follow the archive's choices, which no count shows.
	recountEvery = 30 * time.Second
	// progressEvery spaces the reports that only show progress, since each is news to the whole site.
	progressEvery = time.Second
	// heldEvery does the same for those that only show new segments.
	heldEvery = 5 * time.Second
)

// survey is what this server lacks of one shard's history.
type survey struct {
	of        inventory
	at        time.Duration
	shortlist shortlist
	// These have what each lane is to fetch, the most urgent last: every claim needs the digests of keys, and loads read the newest entries.
	urgent, archived []segment.Info
	// indexes has those that can be made here.
	indexes []segment.Info
	// missing counts only the absent ones that are not archived.
	missing                    uint32
	missingBytes, waitingBytes int64
	missingBits, absentBits    uint64
	// held is the last entry before the first segment that is neither here nor archived.
	held                 uint64
	strays, lacksDigests bool
	// digested is the shard's list if this server has all its digests, but for those that are replaced. Otherwise it is empty.
	digested segment.List
	// elsewhere has the segments within the limit on local history that are not here, archived or not. restsOnArchive says that some past it may not be.
	elsewhere      []segment.Info
	restsOnArchive bool
}

// life is short while there is work, which the archive's word may spare.
func (s *survey) life() time.Duration {
	if len(s.urgent)+len(s.archived) > 0 {
		return progressEvery
	}
	return recountEvery
}

// inventory changes whenever a survey may.
type inventory struct {
	replica        *replica.Replica
	segments, held int
	freed, losses  uint64
	floor          uint64
	// waiting is the last entry whose segments are not to be fetched yet.
	waiting uint64
}

func (k *Keeper) watch(ctx context.Context) {
	for syncx.Sleep(ctx, lookEvery) {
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
		found := inventory{r, len(r.State().Segments()), k.folder.Count(shard), r.State().Freed(), k.folder.Losses(), r.State().History().Floor(), m.Groups[shard].Awaited(m.ID(k.Roster.Name())).GetHeld()}
		if found.floor > 0 {
			k.followsFloors.Do(func() { k.tasks.Go(k.followFloors) })
		}
		if last := k.surveys[shard]; last == nil || last.of != found || k.Archive != nil && now-last.at >= last.life() {
			k.surveys[shard] = k.count(found, last, now)
		}
	}
	k.plan(now)
	k.announce(k.report(m), now)
}

func (k *Keeper) count(of inventory, last *survey, now time.Duration) *survey {
	list, kept := of.replica.State().History(), of.replica.State().Kept()
	s := &survey{of: of, at: now, held: list.Through(0)}
	if last != nil && last.of.replica == of.replica {
		s.shortlist = last.shortlist
	}
	left := func(info segment.Info) bool {
		return !k.folder.Has(info) && (list.Expired(info) || (info.OfKeys() || info.Through <= kept) && (list.Replaced(info) || k.evicted(info)))
	}
	var digests []segment.Info
	// lacking has the others that neither are here nor can be made here.
	lacking := map[segment.Info]bool{}
	elsewhere := func(info segment.Info) bool { return lacking[info] || left(info) }
	for _, info := range s.shortlist.update(list.All(), k.spoiled(), left) {
		here := k.folder.Has(info)
		if info.Level == 0 && !here && !k.archived(info) && !list.Expired(info) {
			s.held = min(s.held, info.After)
		}
		switch {
		case list.Needless(info): // A copy counts as a stray.
		case here:
			of.held--
		case left(info): // It was dropped just now.
		case info.Level == 0 && info.After >= max(of.freed, kept):
		case info.IsDigests():
			digests = append(digests, info)
		case info.IsIndex() && !slices.ContainsFunc(list.Below(info), elsewhere):
			s.indexes = append(s.indexes, info)
		default:
			lacking[info] = true
			s.lack(info, k.archived(info))
		}
	}
	for _, info := range digests {
		s.lack(info, k.archived(info))
	}
	s.restsOnArchive = k.Archive != nil && len(s.shortlist.newestLeft) > 0
	s.strays, s.digested = of.held > 0, list
	if s.lacksDigests = len(digests) > 0; s.lacksDigests {
		s.digested = segment.List{}
	}
	return s
}

func (s *survey) lack(info segment.Info, archived bool) {
	s.elsewhere = append(s.elsewhere, info)
	// Nothing says which files of keys the absent server has.
	waits := !info.OfKeys() && info.Through <= s.of.waiting
	switch {
	case waits:
	case !isUrgent(info, archived):
		s.archived = append(s.archived, info)
	default:
		s.urgent = append(s.urgent, info)
	}
	bits := uint64(1)<<(info.Hash[2]%64) | 1<<(info.Hash[3]%64) | 1<<(info.Hash[4]%64)
	if s.absentBits |= bits; archived {
		return
	}
	s.missingBits |= bits
	if s.missing, s.missingBytes = s.missing+1, s.missingBytes+info.Bytes; waits {
		s.waitingBytes += info.Bytes
	}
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
		said := &pb.ShardHistory{Missing: s.missing, MissingBytes: s.missingBytes, WaitingBytes: s.waitingBytes, Held: s.held, LacksDigests: s.lacksDigests}
		said.MissingBits, said.AbsentBits = s.missingBits, s.absentBits
		// This lets former holders delete their copies. Only history past the limit may rest on the archive.
		if place := m.Groups[shard]; len(place.Formers) > 0 && s.of.replica.IsCurrent() && k.releases(m, shard) {
			said.Since, said.Lost = place.Since, s.missing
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
	for _, r := range k.folder.Remnants() {
		report.Remnants = append(report.Remnants, r.Name())
	}
	k.repair.report(report)
	report.UnreadKeys = k.Replicas.UnreadKeys(k.Clock.Uptime())
	return report
}

func (k *Keeper) announce(report *pb.HistoryReport, now time.Duration) {
	if report.SizeVT() == 0 {
		report = nil
	}
	if proto.Equal(report, k.announced) || now-k.announcedAt < newsAfter(k.announced, report) {
		return
	}
	k.announced, k.announcedAt = report, now
	k.Roster.Announce(func(p *pb.Presence) { p.History = report })
}

// newsAfter is how long after the last report another is worth sending.
func newsAfter(before, after *pb.HistoryReport) time.Duration {
	pause := heldEvery
	if after.GetObstacle() != before.GetObstacle() || after.GetDisputed() != before.GetDisputed() || after.GetUnreadKeys() != before.GetUnreadKeys() {
		pause = progressEvery
	}
	for _, report := range []*pb.HistoryReport{before, after} {
		for shard := range report.GetShards() {
			a, b := before.GetShards()[shard], after.GetShards()[shard]
			if a.GetSince() != b.GetSince() || (a.GetMissing() == 0) != (b.GetMissing() == 0) || a.GetLacksDigests() != b.GetLacksDigests() || b.GetHeld() < a.GetHeld() {
				return 0
			}
			if b.GetAbsentBits()&^a.GetAbsentBits() != 0 && b.GetMissing() == 0 {
				return 0
			}
			if b.GetMissing() > 0 {
				pause = progressEvery
			}
		}
	}
	return pause
}

// discard deletes the segments of shards that have three whole replicas elsewhere, and files that lost their place in a log to others.
func (k *Keeper) discard() {
	m := k.Map()
	self := m.ID(k.Roster.Name())
	if self == 0 {
		return
	}
	for _, info := range k.folder.Damaged() {
		if info.Shard < shards(m) && (!m.Groups[info.Shard].Keeps(self) && k.MayErase(m, info.Shard) || k.superseded(info)) {
			k.remove(info)
		}
	}
	for shard := range shards(m) {
		gone := !m.Groups[shard].HoldsHistory(self) && k.folder.Count(shard) > 0 && k.MayErase(m, shard)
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
	return info.After < list.Through(info.Level) && !list.Has(info) || list.Replaced(info) && k.spent(info) || k.expired(info)
}

// spent says that some digests are replaced by others that are here. With an archive they stay until that has them, for the backups that list them.
func (k *Keeper) spent(info segment.Info) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	s := k.surveys[info.Shard]
	return s != nil && s.digested.Replaced(info) && (k.Archive == nil || k.archived(info))
}

func (k *Keeper) remove(info segment.Info) {
	if err := k.folder.Remove(info); err != nil {
		k.Log.Warn("could not delete a segment", "segment", info.Name(), "error", err)
	}
}
