package history

import (
	"context"
	"errors"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// NoServerHas reports whether every holder of a segment's shard answers that it has no copy. One that is away may have it,
// and counts unless an operator has both abandoned and removed it.
func (k *Keeper) NoServerHas(ctx context.Context, info segment.Info) bool {
	m := k.Map()
	if info.Shard >= shards(m) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, dialTime)
	defer cancel()
	return !slices.ContainsFunc(m.Names(m.Groups[info.Shard].HistoryHolders()), func(name string) bool {
		server := m.Server(m.ID(name))
		_, heard := k.Roster.View().Heard[name]
		givenUp := !heard && server.GetAbandoned() && server.GetState() == tesselv1.ServerState_LEAVING
		return name != k.Roster.Name() && !givenUp && !errors.Is(k.probe(ctx, name, info), errNoCopy)
	}) && !k.folder.Has(info)
}

// probe returns nil if another server has a copy of a segment.
func (k *Keeper) probe(ctx context.Context, server string, info segment.Info) error {
	return holder{&k.peers, server, nil}.ReadAt(ctx, info, make([]byte, 1), 0)
}
