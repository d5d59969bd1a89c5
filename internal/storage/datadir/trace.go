package datadir

import (
	"fmt"
	"path/filepath"
	"strconv"
)

// A folder that is lost, or not mounted, looks new. So a file beside it says that it has belonged to a site.

func (f *Folder) trace() (parent *Folder, name string) { return f.beside(".founded") }

func (f *Folder) beside(suffix string) (parent *Folder, name string) {
	dir := filepath.Clean(f.dir)
	return &Folder{fs: f.fs, dir: filepath.Dir(dir)}, filepath.Base(dir) + suffix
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

const lossSuffix = ".last-loss"

// LastLoss returns what NoteLoss kept for this path, or 0 if that cannot be read.
func (f *Folder) LastLoss() int64 {
	parent, name := f.beside(lossSuffix)
	text, _ := parent.Read(name)
	unixMS, _ := strconv.ParseInt(string(text), 10, 64)
	return unixMS
}

// NoteLoss keeps the time of a restore or an abandonment beside the folder, unless a later one is there.
func (f *Folder) NoteLoss(unixMS int64) error {
	if f.LastLoss() >= unixMS {
		return nil
	}
	parent, name := f.beside(lossSuffix)
	return parent.Write(name, strconv.AppendInt(nil, unixMS, 10))
}
