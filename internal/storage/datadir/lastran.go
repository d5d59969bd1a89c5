package datadir

import (
	"encoding/binary"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

const lastRanFile = "last-ran"

// LastRan is the time that NoteRunning last wrote, or zero if that is not known.
func (f *Folder) LastRan() time.Time {
	data, err := f.Read(lastRanFile)
	if err != nil || len(data) != 8 {
		return time.Time{}
	}
	return time.UnixMilli(int64(binary.BigEndian.Uint64(data)))
}

// NoteRunning writes in place, which spares the file system's journal. Its loss costs only time, so it may fail.
func (f *Folder) NoteRunning(now time.Time) {
	_, missing := f.fs.Stat(f.Path(lastRanFile))
	file, err := f.fs.OpenReadWrite(f.Path(lastRanFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	defer file.Close()
	if _, err := file.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(now.UnixMilli())), 0); err == nil && file.SyncData() == nil && missing != nil {
		_ = env.SyncDir(f.fs, f.dir)
	}
}
