package backup

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/archive"
)

// watchTime lets a running site be late with a cut.
const watchTime = 2*cutEvery + time.Second

// Watch tells whether a site still adds to its continuous backup. It compares no clocks, since that site's may be wrong.
type Watch struct {
	catalog Catalog
	began   time.Time
	first   reach
}

// reach is how far a continuous backup has come. Its latest cut moves on while its points wait for segments.
type reach struct {
	newest    point
	latestCut time.Time
}

// Watch begins one.
func (c Catalog) Watch(ctx context.Context) (*Watch, error) {
	first, err := c.reach(ctx)
	return &Watch{c, time.Now(), first}, err
}

// Advanced waits out the rest of the watch's time, unless there is no continuous backup.
func (w *Watch) Advanced(ctx context.Context) (bool, error) {
	if w.first == (reach{}) {
		return false, nil
	}
	if !syncx.Sleep(ctx, max(watchTime-time.Since(w.began), 0)) {
		return false, ctx.Err()
	}
	now, err := w.catalog.reach(ctx)
	return err == nil && now != w.first, err
}

func (c Catalog) reach(ctx context.Context) (r reach, _ error) {
	err := patiently(ctx, func() error {
		found, err := c.survey(ctx, new(atomic.Int64))
		if err != nil && !found.pointer.newest.taken.IsZero() { // A backup that is named must need no listing.
			found.points, err = []point{found.pointer.newest}, nil
		}
		found.points = slices.DeleteFunc(found.points, func(p point) bool { return !p.series.continuous })
		if err != nil || len(found.points) == 0 {
			return err
		}
		latest, err := c.load(ctx, latestCut(found.newest().series.siteID))
		if r = (reach{found.newest(), latest.GetCut().GetTaken().AsTime()}); archive.IsBad(err) {
			return nil
		}
		return err
	})
	return r, err
}
