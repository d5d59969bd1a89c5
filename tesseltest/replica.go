package tesseltest

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

// replica is a shard in memory, with the log that it has applied.
type replica struct {
	*store.Shard
	store *store.Store
	log   []*pb.Batch
}

// openReplica returns one that has applied a log.
func openReplica(logger *slog.Logger, log []*pb.Batch) (r *replica, err error) {
	r = new(replica)
	r.store, err = store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Site: SiteName, Log: logger, Fatal: func(err error) { panic(err) }})
	if err != nil {
		return nil, err
	}
	r.Shard, err = r.store.Shard(0)
	for i := 0; err == nil && i < len(log); i++ {
		_, err = r.apply(log[i])
	}
	if err != nil {
		return nil, errors.Join(err, r.store.Close())
	}
	return r, nil
}

func (r *replica) apply(batch *pb.Batch) (shard.Applied, error) {
	r.log = append(r.log, batch)
	return r.Apply([]*pb.Batch{batch}, store.Mark{Index: uint64(len(r.log)), Term: 1})
}

// applySupplying applies a batch of one command again with what it lacked, as a leader does.
func (r *replica) applySupplying(batch *pb.Batch) (shard.Applied, error) {
	applied, err := r.apply(batch)
	if err != nil || !applied.Lacking {
		return applied, err
	}
	batch = batch.CloneVT()
	for _, lack := range applied.Results[0][0].Lacks {
		excerpt, err := r.Excerpt(store.Near, lack)
		if err != nil {
			return applied, err
		}
		batch.Excerpts = append(batch.Excerpts, excerpt)
	}
	return r.apply(batch)
}
