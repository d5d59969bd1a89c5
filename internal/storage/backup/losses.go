package backup

import (
	"context"
	"slices"
	"strconv"

	"github.com/tessel-freight/tessel/internal/storage/archive"
)

// A backup knows nothing of the restores and abandonments that came after it. The archive keeps their times, so that a restore need not trust its clock.

// Losses returns the times of the site's, in Unix milliseconds.
func (c Catalog) Losses(ctx context.Context) (times []int64, _ error) {
	for object, err := range c.Store.List(ctx, c.folder("losses")) {
		if err != nil {
			return nil, err
		}
		if unixMS, err := strconv.ParseInt(object.Name, 10, 64); err == nil {
			times = append(times, unixMS)
		}
	}
	return times, nil
}

// NoteLoss records one, unless it is there.
func (c Catalog) NoteLoss(ctx context.Context, unixMS int64) error {
	if times, err := c.Losses(ctx); err != nil || slices.Contains(times, unixMS) {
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
			times, err := Catalog{Store: store, Cluster: r.LiveCluster(), Site: r.Summary.Site}.Losses(ctx)
			r.LastLoss = slices.Max(append(times, r.LastLoss))
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}
