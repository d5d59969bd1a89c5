package store

import "github.com/cockroachdb/pebble/v2/vfs"

// pebbleFS lets Pebble delete nothing once the store has failed. Pebble expects a failure
// of its manifest to end the process. If it goes on, it deletes tables that the manifest may name.
type pebbleFS struct {
	vfs.FS
	store *Store
}

func (d pebbleFS) Remove(name string) error {
	if err := d.store.failure(); err != nil {
		return err
	}
	return d.FS.Remove(name)
}

func (d pebbleFS) Unwrap() vfs.FS { return d.FS }
