// Package folder guards a data folder: one process uses it at a time, and only
// as the member of the cluster that it was made for.
package folder

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	format       = 1
	lockFile     = "LOCK"
	identityFile = "identity.json"
	// rememberedBoots is how many earlier lifetimes a folder can vouch for.
	rememberedBoots = 8
)

// Owner says whose data a folder holds.
type Owner struct {
	Cluster string `json:"cluster"`
	Site    string `json:"site"`
	Name    string `json:"name"`
	// Layout is the settings that the data would be misread without.
	Layout string `json:"layout"`
}

func (o Owner) String() string {
	return fmt.Sprintf("%s of site %s in cluster %q (%s)", o.Name, o.Site, o.Cluster, o.Layout)
}

type identity struct {
	Format int   `json:"format"`
	Owner  Owner `json:"owner"`
	// Place tells the folder from a copy of it, whose lock proves nothing about the original.
	Place string   `json:"place"`
	Boots []uint64 `json:"boots"`
}

// Folder is a locked data folder.
type Folder struct {
	// StoppedBoots are the earlier lifetimes that used this very folder. They
	// have stopped, or the lock would not have been free.
	StoppedBoots []uint64

	fs   vfs.FS
	dir  string
	lock io.Closer
}

// Open makes or checks a folder, locks it, and records this lifetime in it.
// machine names the computer that this process runs on.
func Open(disk vfs.FS, dir, machine string, owner Owner, boot uint64) (*Folder, error) {
	if err := makeDir(disk, dir); err != nil {
		return nil, err
	}
	lock, err := disk.Lock(disk.PathJoin(dir, lockFile))
	if err != nil {
		return nil, fmt.Errorf("the data folder %s is in use by another process: %w", dir, err)
	}
	f := &Folder{fs: disk, dir: dir, lock: lock}
	if err := f.claim(machine, owner, boot); err != nil {
		return nil, errors.Join(fmt.Errorf("data folder %s: %w", dir, err), f.Close())
	}
	return f, nil
}

func (f *Folder) claim(machine string, owner Owner, boot uint64) error {
	found := identity{Format: format, Owner: owner}
	data, err := f.Read(identityFile)
	if err == nil {
		err = json.Unmarshal(data, &found)
	}
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s: %w", identityFile, err)
	case found.Format != format:
		return fmt.Errorf("it has format %d, and this version reads format %d", found.Format, format)
	case found.Owner != owner:
		return fmt.Errorf("it belongs to %s, not to %s", found.Owner, owner)
	}
	lock, err := f.fs.Stat(f.Path(lockFile))
	if err != nil {
		return err
	}
	place := machine + " " + fileID(lock)
	if found.Place == place {
		f.StoppedBoots = found.Boots[max(0, len(found.Boots)-rememberedBoots):]
	}
	found.Place, found.Boots = place, append([]uint64{}, f.StoppedBoots...)
	found.Boots = append(found.Boots, boot)
	if data, err = json.Marshal(found); err != nil {
		return err
	}
	return f.Write(identityFile, data)
}

// Path returns the path of something in the folder.
func (f *Folder) Path(name string) string { return f.fs.PathJoin(f.dir, name) }

// Close unlocks the folder.
func (f *Folder) Close() error { return f.lock.Close() }
