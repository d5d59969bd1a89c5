package history

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// NoServerHas reports whether every holder of a segment's shard answers that it has no copy. One that is away may have it,
// and counts unless an operator has both abandoned and removed it.
func (k *Keeper) NoServerHas(ctx context.Context, info segment.Info) bool {
	return k.noHolderHas(ctx, info, func(state tesselv1.ServerState) bool { return state == tesselv1.ServerState_LEAVING })
}

// lossIsNews is for how long reads that fail do not ask again whether their segment is lost.
const lossIsNews = 10 * time.Second

// isLost is for readers, which give nothing up for good. So they do not wait for an abandoned server's removal.
func (k *Keeper) isLost(ctx context.Context, info segment.Info) bool {
	if at, found := k.lostAt.Load(info); found && k.Clock.Uptime()-at.(time.Duration) < lossIsNews {
		return true
	}
	// The archive is asked last, since a server drops its copy only once that has one.
	lost := ctx.Err() == nil && !k.mayBeMadeAgain(info) && k.noHolderHas(ctx, info, func(tesselv1.ServerState) bool { return true }) &&
		(k.Archive == nil || archive.IsBad(k.Archive.Check(ctx, info)))
	if lost {
		k.lostAt.Store(info, k.Clock.Uptime())
	}
	return lost
}

func (k *Keeper) mayBeMadeAgain(info segment.Info) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return info.IsIndex() || info.IsDigests() && k.repair.failed[info].count == 0
}

// noHolderHas does not ask an abandoned server that is silent, if its state is one that givesUp.
func (k *Keeper) noHolderHas(ctx context.Context, info segment.Info, givesUp func(tesselv1.ServerState) bool) bool {
	m := k.Map()
	if info.Shard >= shards(m) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, dialTime)
	defer cancel()
	return !slices.ContainsFunc(m.Names(m.Groups[info.Shard].HistoryHolders()), func(name string) bool {
		server := m.Server(m.ID(name))
		_, heard := k.Roster.View().Heard[name]
		givenUp := !heard && server.GetAbandoned() && givesUp(server.GetState())
		return name != k.Roster.Name() && !givenUp && !errors.Is(k.probe(ctx, name, info), errNoCopy)
	}) && !k.folder.Has(info)
}

// probe returns nil if another server has a copy of a segment.
func (k *Keeper) probe(ctx context.Context, server string, info segment.Info) error {
	return holder{&k.peers, server, nil}.ReadAt(ctx, info, make([]byte, 1), 0)
}
