package history

import (
	"context"
	"errors"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard/replica"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// A shard's former holders delete their segments on the word of its replicas. So a replica first accounts for each that it does without:
// either no former holder has it, or the archive's copy has been read back.

// handover is that account, for one move of a shard.
type handover struct {
	replica *replica.Replica
	since   uint64
	// asked has the former holders that it covers, and lost the segments that no server has.
	asked []string
	lost  map[segment.Info]bool
}

func (k *Keeper) heardFormers(m *pb.SiteMap, shard uint32) (names []string) {
	for _, former := range m.Groups[shard].Formers {
		name := m.Server(former.Server).GetName()
		if _, heard := k.Roster.View().Heard[name]; heard && name != k.Roster.Name() {
			names = append(names, name)
		}
	}
	return names
}

// releases reports whether this replica needs nothing more of a shard's former holders. It runs under mu.
func (k *Keeper) releases(m *pb.SiteMap, shard uint32) bool {
	s, h := k.surveys[shard], k.handovers[shard]
	if len(s.elsewhere) == 0 && !s.restsOnArchive {
		return true
	}
	return h.replica == s.of.replica && h.since == m.Groups[shard].Since &&
		!slices.ContainsFunc(s.elsewhere, func(info segment.Info) bool { return !h.lost[info] }) &&
		!slices.ContainsFunc(k.heardFormers(m, shard), func(name string) bool { return !slices.Contains(h.asked, name) })
}

func (k *Keeper) takeOver(ctx context.Context) {
	// readBack spares the archive while a shard's account fails on some later segment.
	readBack := map[segment.Info]bool{}
	for syncx.Sleep(ctx, lookEvery) {
		m, failed := k.Map(), false
		for shard := range shards(m) {
			if s := k.unaccounted(m, shard); s != nil && !k.account(ctx, m, shard, s, readBack) {
				failed = true
			}
		}
		if failed {
			syncx.Sleep(ctx, retryAfter)
		} else {
			clear(readBack)
		}
	}
}

// unaccounted returns a shard's survey if it has fetched all that it can, and that is not enough.
func (k *Keeper) unaccounted(m *pb.SiteMap, shard uint32) *survey {
	k.mu.Lock()
	defer k.mu.Unlock()
	s := k.surveys[shard]
	mayCome := func(info segment.Info) bool { return k.repair.failed[info].count == 0 || k.archived(info) }
	if s == nil || len(m.Groups[shard].Formers) == 0 || !s.of.replica.IsCurrent() || k.releases(m, shard) || slices.ContainsFunc(s.elsewhere, mayCome) {
		return nil
	}
	return s
}

func (k *Keeper) account(ctx context.Context, m *pb.SiteMap, shard uint32, s *survey, readBack map[segment.Info]bool) bool {
	h := handover{s.of.replica, m.Groups[shard].Since, k.heardFormers(m, shard), map[segment.Info]bool{}}
	for _, info := range s.elsewhere {
		if h.lost[info] = true; !k.NoServerHas(ctx, info) {
			return false
		}
	}
	list := h.replica.State().History()
	for _, info := range list.All() {
		mayHave := func(name string) bool { return !errors.Is(k.probe(ctx, name, info), errNoCopy) }
		if readBack[info] || k.folder.Has(info) || !k.archived(info) || list.Needless(info) || !slices.ContainsFunc(h.asked, mayHave) {
			continue
		}
		if readBack[info] = k.Archive.StandsIn(ctx, info); !readBack[info] {
			return false
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.handovers[shard] = h
	return true
}
