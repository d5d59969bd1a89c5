// Package entrylog keeps one shard's recent entries in files that only grow, and are
// deleted from the front. An entry log is a run of checksummed chunks, each with consecutive entries of one subject,
// or with the order in which the entries before it were saved. It has no
// index: its user remembers where each chunk is, and where the entry log ends.
package entrylog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	// FileBytes is where an entry log goes on in its next file, even within a chunk. Its front is freed a file at a time.
	FileBytes = 8 << 20
	// LargeFileBytes is the same for slips, and for entry logs that were written before there were segments.
	LargeFileBytes = 1 << 30
)

const namePattern = "%d-%d-%d.tape"

// ID names an entry log. A shard gets a new edition whenever it starts afresh.
type ID struct {
	Shard   uint32
	Edition uint64
}

// Folder holds the entry logs of a store.
type Folder struct {
	FS  vfs.FS
	Dir string
	// FileBytes is the size of each file of an entry log but the last.
	FileBytes int64
	Spares    *Spares
}

// Front says where an entry log begins.
type Front struct {
	// Start is its first offset that can be read.
	Start int64
	// Base is where a file begins. Whatever is before it is in files of LargeFileBytes.
	Base int64
}

// Extent is the part of an entry log that is in use.
type Extent struct {
	Front
	End int64
}

// locate returns the file that has an offset of an entry log, the offset in it, and how many bytes it has room for from there.
func (f Folder) locate(front Front, at int64) (number, offset, room int64) {
	if at < front.Base {
		return at / LargeFileBytes, at % LargeFileBytes, min(LargeFileBytes-at%LargeFileBytes, front.Base-at)
	}
	large, at := (front.Base+LargeFileBytes-1)/LargeFileBytes, at-front.Base
	return large + at/f.FileBytes, at % f.FileBytes, f.FileBytes - at%f.FileBytes
}

func (f Folder) path(id ID, number int64) string {
	return f.FS.PathJoin(f.Dir, fmt.Sprintf(namePattern, id.Shard, id.Edition, number))
}

// Sweep checks that these entry logs are there, and deletes all other files.
func (f Folder) Sweep(used map[ID]Extent) error {
	names, err := f.FS.List(f.Dir)
	if err != nil {
		return err
	}
	wanted := make(map[string]bool)
	for id, extent := range used {
		if err := f.check(id, extent, wanted); err != nil {
			return err
		}
	}
	for _, name := range names {
		_, foreign := fmt.Sscanf(name, namePattern, new(uint32), new(uint64), new(int64))
		_, noSpare := fmt.Sscanf(name, sparePattern, new(int))
		if path := f.FS.PathJoin(f.Dir, name); noSpare == nil || foreign == nil && !wanted[path] {
			err = errors.Join(err, f.FS.Remove(path))
		}
	}
	return err
}

// check adds an entry log's files to found.
func (f Folder) check(id ID, used Extent, found map[string]bool) error {
	_, before, _ := f.locate(used.Front, used.Start)
	for at := used.Start - before; at < used.End; {
		number, _, room := f.locate(used.Front, at)
		path := f.path(id, number)
		info, err := f.FS.Stat(path)
		if err != nil {
			return fmt.Errorf("%w: %w", shard.ErrDamaged, err)
		}
		if info.Size() < min(used.End-at, room) {
			return fmt.Errorf("%w: %s is cut short", shard.ErrDamaged, path)
		}
		found[path], at = true, at+room
	}
	return nil
}

func (f Folder) sync() error { return env.SyncDir(f.FS, f.Dir) }

// EntryLog may be read by many while one Writer extends it.
type EntryLog struct {
	ID
	front  Front
	folder Folder
	// users counts the owner and the readers.
	users  atomic.Int64
	doomed atomic.Bool
	// successor is the same entry log from a later start.
	successor atomic.Pointer[EntryLog]
	// preceded says that the one whose successor this is still has readers.
	preceded atomic.Bool
	// These spare Wipe what it has done.
	startWiped bool
	wipedTo    int64

	mu sync.Mutex
	// files has those that were read so far.
	files map[int64]vfs.File
}

// Open returns an entry log, which its owner must release or delete. It makes no file yet.
func (f Folder) Open(id ID, front Front) *EntryLog {
	t := &EntryLog{ID: id, front: front, folder: f, files: make(map[int64]vfs.File)}
	t.users.Store(1)
	return t
}

// Retain keeps the entry log readable until a matching Release.
func (t *EntryLog) Retain() { t.users.Add(1) }

// Release ends one use of the entry log.
func (t *EntryLog) Release() (err error) {
	if t.users.Add(-1) > 0 {
		return nil
	}
	for _, file := range t.files {
		err = errors.Join(err, file.Close())
	}
	number, _, _ := t.locate(t.front.Start)
	if next := t.successor.Load(); next != nil {
		for kept, _, _ := t.locate(next.front.Start); number < kept; number++ {
			err = errors.Join(err, t.folder.retire(t.folder.path(t.ID, number)))
		}
		next.preceded.Store(false)
		return errors.Join(err, next.Release())
	}
	for ; t.doomed.Load() && err == nil; number++ {
		path := t.folder.path(t.ID, number)
		// Not every file system's Remove says that a file is missing.
		if _, err = t.folder.FS.Stat(path); err == nil {
			err = t.folder.FS.Remove(path)
		}
	}
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// Delete is the owner's Release, and has the files removed once no one reads them.
func (t *EntryLog) Delete() error {
	t.doomed.Store(true)
	return t.Release()
}

// YieldTo is the owner's Release, once it has opened the entry log from a later start. The files
// before that are removed when this one's readers are done.
func (t *EntryLog) YieldTo(next *EntryLog) error {
	next.Retain()
	next.preceded.Store(true)
	t.successor.Store(next)
	return t.Release()
}

func (t *EntryLog) locate(at int64) (number, offset, room int64) { return t.folder.locate(t.front, at) }

func (t *EntryLog) file(number int64) (vfs.File, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if file := t.files[number]; file != nil {
		return file, nil
	}
	// The system cannot guess what is read next, and may guess megabytes. Expect tells it.
	file, err := t.folder.FS.Open(t.folder.path(t.ID, number), vfs.RandomReadsOption)
	if err == nil {
		t.files[number] = file
	}
	return file, err
}

// Expect has the disk start on a place that is before the entry log's end, and does not wait for it.
func (t *EntryLog) Expect(place Place) {
	number, offset, _ := t.locate(place.At)
	// It is only a hint. The read reports whatever is wrong.
	if file, err := t.file(number); err == nil {
		_ = file.Prefetch(offset, int64(place.Size))
	}
}

// ReadAt reads bytes that are before the entry log's end, unchecked.
func (t *EntryLog) ReadAt(p []byte, at int64) (n int, _ error) {
	for n < len(p) {
		number, offset, room := t.locate(at)
		file, err := t.file(number)
		if err != nil {
			return n, err
		}
		part := p[n:][:min(int64(len(p)-n), room)]
		if got, err := file.ReadAt(part, offset); got < len(part) {
			if err == nil || errors.Is(err, io.EOF) {
				err = fmt.Errorf("%w: %s is cut short", shard.ErrDamaged, t.folder.path(t.ID, number))
			}
			return n, err
		}
		n, at = n+len(part), at+int64(len(part))
	}
	return n, nil
}
