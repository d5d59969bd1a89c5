package archive

import (
	"context"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Flush makes sure of an object that can be read, in a store where that alone does not.
func Flush(ctx context.Context, in Store, name string) error {
	if store, ok := in.(interface {
		Flush(context.Context, string) error
	}); ok {
		return store.Flush(ctx, name)
	}
	return nil
}

// Flush is needed since a folder shows an object before its name is durable, and its writer may have died in between.
func (f *folder) Flush(ctx context.Context, name string) error {
	_, err := call(ctx, f, 0, func(*Watch) (any, error) { return nil, env.SyncDir(f.disk, f.disk.PathDir(f.path(name))) })
	return err
}
