package backup

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"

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
	readsAtOnce      = 8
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
				if info.IsDigests() || state.History().Expired(info) { // Servers fetch the digests that they need, or make them again.
					continue
				}
				switch err := patiently(listing, func() error { return segments.Present(listing, sizes, info) }); {
				case archive.IsBad(err):
					missing[id] = append(missing[id], segments.Name(info))
				case err != nil:
					return inShard(id, err)
				default:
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
	r.unread = slices.Concat(listed...)
	r.Summary.UnreadSegments = uint64(len(r.unread))
	return nil
}

// CheckUnread reads the segments that a restore left in the archive, and says in the summary which are damaged.
// That takes as long as the history is, so it comes after the restore, whose site need not wait for it.
// It ends early only with ctx, or if the archive has stopped answering. The summary counts what is then still unread.
func (r *Reader) CheckUnread(ctx context.Context) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	// The oldest go first, since they have had longest to decay.
	slices.SortStableFunc(r.unread, func(a, b segment.Info) int { return cmp.Compare(a.Through, b.Through) })
	from := archiver.Segments{Store: r.archive, Site: r.Summary.Site}
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(readsAtOnce)
	for _, info := range r.unread {
		if ctx.Err() != nil {
			break
		}
		reads.Go(func() error {
			err := patiently(ctx, func() error { return archive.Copy(ctx, from.Store, from.Name(info), info.Bytes, info.Hash, io.Discard) })
			if err != nil && !archive.IsBad(err) {
				if !r.archiveAnswers(ctx) {
					stop()
				}
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			if r.Summary.UnreadSegments--; err != nil {
				addMissing(r.Summary, from.Name(info))
			}
			return nil
		})
	}
	_ = reads.Wait() // None fails.
	r.unread = nil
}

// archiveAnswers tells an archive that is out of reach from one object that cannot be read.
func (r *Reader) archiveAnswers(ctx context.Context) bool {
	_, err := r.archive.Get(ctx, Catalog{Cluster: r.Summary.Cluster, Site: r.Summary.Site}.folder("points/"+r.Summary.Name), 0, 1)
	return err == nil || archive.IsBad(err)
}

// lacks puts a segment in the summary. Only a check names them all, since each has to be put back.
func (r *Reader) lacks(info segment.Info) {
	name := archiver.Segments{Site: r.Summary.Site}.Name(info)
	if !r.verifying {
		addMissing(r.Summary, name)
		return
	}
	r.Summary.MissingSegments++
	r.Summary.MissingObjects = append(r.Summary.MissingObjects, name)
}

func addMissing(to *pb.BackupSummary, names ...string) {
	to.MissingSegments += uint64(len(names))
	to.MissingObjects = append(to.MissingObjects, names[:min(len(names), mostMissingNamed-len(to.MissingObjects))]...)
}
