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

// lossRecord is inside a folder of its name, if one was made for a server that may not write beside its own.
func (f *Folder) lossRecord() (parent *Folder, name string) {
	parent, name = f.beside(".last-loss")
	if info, err := f.fs.Stat(parent.Path(name)); err == nil && info.IsDir() {
		return &Folder{fs: f.fs, dir: parent.Path(name)}, "time"
	}
	return parent, name
}

// CheckLossRecord fails if the record lacks a loss that the folder knows of, or could not take a later one.
func (f *Folder) CheckLossRecord(unixMS int64) error {
	parent, name := f.lossRecord()
	if f.LastLoss() < unixMS {
		return fmt.Errorf("%s is missing or out of date", parent.Path(name))
	}
	return parent.checkWritable(name)
}

// LastLoss returns what NoteLoss kept for this path, or 0 if that cannot be read.
func (f *Folder) LastLoss() int64 {
	parent, name := f.lossRecord()
	text, _ := parent.Read(name)
	unixMS, _ := strconv.ParseInt(string(text), 10, 64)
	return unixMS
}

// NoteLoss keeps the time of a restore or an abandonment beside the folder, unless a later one is there.
func (f *Folder) NoteLoss(unixMS int64) error {
	if f.LastLoss() >= unixMS {
		return nil
	}
	parent, name := f.lossRecord()
	return parent.Write(name, strconv.AppendInt(nil, unixMS, 10))
}
