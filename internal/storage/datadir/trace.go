package datadir

import (
	"fmt"
	"path/filepath"
	"strconv"
)

// A folder that is lost, or not mounted, looks new. So the time of the site's last loss is kept beside it.

func (f *Folder) beside(suffix string) (parent *Folder, name string) {
	dir := filepath.Clean(f.dir)
	return &Folder{fs: f.fs, dir: filepath.Dir(dir)}, filepath.Base(dir) + suffix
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
