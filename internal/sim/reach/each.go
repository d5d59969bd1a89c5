package reach

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Each shares items out to some workers, in order, and stops at the first error.
func Each[T any](ctx context.Context, workers int, items []T, do func(ctx context.Context, worker int, item T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	for worker := range min(workers, len(items)) {
		group.Go(func() error {
			for next := taken.Add(1); next <= int64(len(items)); next = taken.Add(1) {
				if err := ctx.Err(); err != nil {
					return err
				}
				if err := do(ctx, worker, items[next-1]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
