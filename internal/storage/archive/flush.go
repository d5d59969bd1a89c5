package archive

import (
	"context"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Flush makes sure of an object that can be read. A folder shows one before its name is durable, and its writer may have died in between.
func Flush(ctx context.Context, in Store, name string) error {
	f, ok := in.(*folder)
	if !ok {
		return nil
	}
	_, err := call(ctx, f, 0, func() (any, error) { return nil, env.SyncDir(f.disk, f.disk.PathDir(f.path(name))) })
	return err
}
