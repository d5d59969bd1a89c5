package datadir

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// namesItsSite is the first format whose identity says whether its server belongs to a site.
const namesItsSite = 4

// CheckFinished refuses a server's folder whose site has not finished its upgrade to the last release, and changes nothing in it.
// Opening it would shut out the programs that the rest of that site may still run.
func CheckFinished(disk vfs.FS, dir string) error {
	found, err := (&Folder{fs: disk, dir: dir}).readIdentity()
	if isOlder := err == nil && found.Format < openingFormat; !isOlder || found.Format >= namesItsSite && found.SiteID == 0 {
		return nil // Open says why an identity cannot be read.
	}
	return fmt.Errorf("data folder %s has format %d, and was left as it is; either finish its site's upgrade to version %d with that version's programs, "+
		"or stop all of the site's servers and run `tessel upgrade folder %s` for each", dir, found.Format, openingFormat, dir)
}

// Upgrade lets this version open a stopped server's folder of any earlier format, and closes it to the versions before the last.
// It returns the format that the folder had.
func Upgrade(disk vfs.FS, dir string) (from uint32, err error) {
	f := &Folder{fs: disk, dir: dir, amending: syncx.NewLock()}
	found, err := f.readIdentity()
	if err != nil {
		return 0, fmt.Errorf("%s is no data folder that can be upgraded: %w", dir, err)
	}
	if f.lock, err = lock(disk, dir); err != nil {
		return 0, err
	}
	f.format.Store(uint32(found.Format))
	return uint32(found.Format), errors.Join(f.Raise(openingFormat), f.Close())
}
