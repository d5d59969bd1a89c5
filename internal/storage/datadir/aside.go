package datadir

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// asidePrefix starts the name of a folder of damaged data, here and among the Raft logs.
const asidePrefix = "damaged-"

// SetAside moves a damaged file or folder out of use, if it exists. All that
// one lifetime sets aside goes in one folder, which nothing ever deletes.
func (f *Folder) SetAside(name string) error { return f.putAside(name, f.fs.Rename) }

// LinkAside is SetAside for a file that also stays in use.
func (f *Folder) LinkAside(name string) error { return f.putAside(name, f.fs.Link) }

func (f *Folder) putAside(name string, put func(from, to string) error) error {
	if _, err := f.fs.Stat(f.Path(name)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	aside := f.Path(f.aside)
	if err := env.MakeDir(f.fs, aside, 0o700); err != nil {
		return err
	}
	if err := put(f.Path(name), f.fs.PathJoin(aside, name)); err != nil {
		return err
	}
	return errors.Join(env.SyncDir(f.fs, aside), env.SyncDir(f.fs, f.dir))
}

// Aside lists the folders of damaged data in a subfolder, or with "" at the top.
func (f *Folder) Aside(under string) (paths []string, _ error) {
	names, err := f.fs.List(f.Path(under))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if !strings.HasPrefix(name, asidePrefix) {
			continue
		}
		// A kill can leave one empty. One that cannot be listed still counts.
		path := f.fs.PathJoin(f.Path(under), name)
		if held, err := f.fs.List(path); err != nil || len(held) > 0 {
			paths = append(paths, path)
		}
	}
	return paths, nil
}
