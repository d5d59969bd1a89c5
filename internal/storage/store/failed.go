package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// retryPause slows Pebble, which tries a failed compaction again at once until it is closed.
const retryPause = 10 * time.Millisecond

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

func (d pebbleFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if err := d.store.failure(); err != nil {
		time.Sleep(retryPause)
		return nil, err
	}
	return d.FS.Open(name, options...)
}

func (d pebbleFS) Unwrap() vfs.FS { return d.FS }
