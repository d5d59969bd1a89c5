package backup

import (
	"context"
	"strconv"

	"github.com/tessel-freight/tessel/internal/storage/archive"
)

// A backup knows nothing of the restores and abandonments that came after it. The archive keeps their times, so that a restore need not trust its clock.

// LastLoss returns the time of the site's latest, in Unix milliseconds, or 0.
func (c Catalog) LastLoss(ctx context.Context) (last int64, _ error) {
	for object, err := range c.Store.List(ctx, c.folder("losses")) {
		if err != nil {
			return 0, err
		}
		if unixMS, err := strconv.ParseInt(object.Name, 10, 64); err == nil {
			last = max(last, unixMS)
		}
	}
	return last, nil
}

// NoteLoss records one, unless it or a later one is there.
func (c Catalog) NoteLoss(ctx context.Context, unixMS int64) error {
	if last, err := c.LastLoss(ctx); err != nil || last >= unixMS {
		return err
	}
	name := strconv.FormatInt(unixMS, 10)
	return c.Store.Put(ctx, c.folder("losses/"+name), archive.Bytes([]byte(name)))
}

// recallLosses raises LastLoss by what some archives know. Any may be nil.
func (r *Reader) recallLosses(ctx context.Context, archives ...archive.Store) error {
	for _, store := range archives {
		if store == nil {
			continue
		}
		if err := patiently(ctx, func() error {
			last, err := Catalog{store, r.Summary.Cluster, r.Summary.Site}.LastLoss(ctx)
			r.LastLoss = max(r.LastLoss, last)
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}
