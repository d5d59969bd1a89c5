package backup

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/storage/archiver"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

const (
	// A long history takes many pages to list, so shards are listed side by side.
	listingsAtOnce   = 32
	mostMissingNamed = 10
)

// noteMissing says in the summary which segments the archive lacks. That stops no restore, since a site with a gap in its history is better than none.
func (r *Reader) noteMissing(ctx context.Context, restored *store.Store) error {
	segments := archiver.Segments{Store: r.archive, Site: r.Summary.Site}
	missing := make([][]string, r.Summary.Shards)
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(listingsAtOnce)
	for id := range r.Summary.Shards {
		work.Go(func() error {
			state, err := restored.Shard(id)
			if err != nil {
				return err
			}
			var sizes map[string]int64
			if err := patiently(ctx, func() (err error) {
				sizes, err = segments.Sizes(ctx, id)
				return err
			}); err != nil {
				return inShard(id, err)
			}
			for _, info := range state.Segments() {
				if segments.Listed(sizes, info) != nil {
					missing[id] = append(missing[id], segments.Name(info))
				}
			}
			return nil
		})
	}
	if err := work.Wait(); err != nil {
		return err
	}
	for _, names := range missing {
		addMissing(r.Summary, names...)
	}
	return nil
}

func addMissing(to *pb.BackupSummary, names ...string) {
	to.MissingSegments += uint64(len(names))
	to.MissingObjects = append(to.MissingObjects, names[:min(len(names), mostMissingNamed-len(to.MissingObjects))]...)
}
