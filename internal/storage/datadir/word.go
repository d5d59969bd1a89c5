package datadir

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// WordFile is an operator's word to found the site, in the first founder's folder. It goes as soon as that has a map.
const WordFile = "found"

// GiveWord lets the server of a data folder found its site, once. That server may be running.
func GiveWord(disk vfs.FS, dir string) error {
	f := &Folder{fs: disk, dir: dir}
	if found, err := f.readIdentity(); err == nil && found.SiteID != 0 {
		return fmt.Errorf("the data folder %s belongs to a site already", dir)
	}
	if err := env.MakeDir(disk, dir, 0o700); err != nil {
		return err
	}
	return f.Write(WordFile, nil)
}

func (f *Folder) checkWritable(name string) error {
	if err := f.Write(name+".probe", []byte("\n")); err != nil {
		return err
	}
	return f.Remove(name + ".probe")
}
