package datadir

import (
	"fmt"
	"path/filepath"
)

// A folder that is lost, or not mounted, looks new. So a file beside it says that it has belonged to a site.

func (f *Folder) trace() (parent *Folder, name string) {
	dir := filepath.Clean(f.dir)
	return &Folder{fs: f.fs, dir: filepath.Dir(dir)}, filepath.Base(dir) + ".founded"
}

// Trace returns the path of that file, or "" if there is none.
func (f *Folder) Trace() string {
	if parent, name := f.trace(); parent.Has(name) {
		return parent.Path(name)
	}
	return ""
}

// LeaveTrace writes it, unless it is there.
func (f *Folder) LeaveTrace() error {
	if f.Trace() != "" {
		return nil
	}
	parent, name := f.trace()
	return parent.Write(name, fmt.Appendf(nil, "%s has held a Tessel site. If it is empty, its server founds no other until `tessel server found`.\n", f.dir))
}
