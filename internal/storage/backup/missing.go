package backup

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archiver"
	"github.com/tessel-freight/tessel/internal/storage/store"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

const (
	// A long history takes many pages to list, so shards are listed side by side.
	listingsAtOnce   = 32
	mostMissingNamed = 10
	// readingTime is how long a restore reads segments for, since the site is down meanwhile.
	readingTime = 10 * time.Second
	readsAtOnce = 8
)

// noteMissing says in the summary which segments the archive lacks. That stops no restore, since a site with a gap in its history is better than none.
func (r *Reader) noteMissing(ctx context.Context, restored *store.Store) error {
	segments := archiver.Segments{Store: r.archive, Site: r.Summary.Site}
	missing, listed := make([][]string, r.Summary.Shards), make([][]segment.Info, r.Summary.Shards)
	work, listing := errgroup.WithContext(ctx)
	work.SetLimit(listingsAtOnce)
	for id := range r.Summary.Shards {
		work.Go(func() error {
			state, err := restored.Shard(id)
			if err != nil {
				return err
			}
			var sizes map[string]int64
			if err := patiently(listing, func() (err error) {
				sizes, err = segments.Sizes(listing, id)
				return err
			}); err != nil {
				return inShard(id, err)
			}
			for _, info := range state.Segments() {
				if segments.Listed(sizes, info) != nil {
					missing[id] = append(missing[id], segments.Name(info))
				} else {
					listed[id] = append(listed[id], info)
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
	r.noteDamaged(ctx, segments, slices.Concat(listed...))
	return ctx.Err()
}

// noteDamaged reads as many segments as it has time for. The oldest go first, since they have had longest to decay.
func (r *Reader) noteDamaged(ctx context.Context, from archiver.Segments, infos []segment.Info) {
	ctx, cancel := context.WithTimeout(ctx, readingTime)
	defer cancel()
	slices.SortStableFunc(infos, func(a, b segment.Info) int { return cmp.Compare(a.Through, b.Through) })
	r.Summary.UnreadSegments = uint64(len(infos))
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(readsAtOnce)
	for _, info := range infos {
		if ctx.Err() != nil {
			break
		}
		reads.Go(func() error {
			err := archive.Copy(ctx, from.Store, from.Name(info), info.Bytes, info.Hash, io.Discard)
			mu.Lock()
			defer mu.Unlock()
			if archive.IsBad(err) {
				addMissing(r.Summary, from.Name(info))
			}
			if err == nil || archive.IsBad(err) {
				r.Summary.UnreadSegments--
			}
			return nil
		})
	}
	_ = reads.Wait() // None fails.
}

func addMissing(to *pb.BackupSummary, names ...string) {
	to.MissingSegments += uint64(len(names))
	to.MissingObjects = append(to.MissingObjects, names[:min(len(names), mostMissingNamed-len(to.MissingObjects))]...)
}
