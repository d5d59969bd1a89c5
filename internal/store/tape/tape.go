// Package tape keeps one shard's journal entries in files that only grow. A tape
// is a run of checksummed chunks, each with consecutive entries of one subject,
// or with the order in which the entries before it were saved. It has no
// index: its user remembers where each chunk is, and where the tape ends.
package tape

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/env"
	"github.com/tessel-freight/tessel/internal/shard"
)

// FileBytes is where a tape goes on in its next file, even within a chunk.
const FileBytes = 1 << 30

const namePattern = "%d-%d-%d.tape"

// ID names a tape. A shard gets a new edition whenever it starts afresh.
type ID struct {
	Shard   uint32
	Edition uint64
}

// Folder holds the tapes of a store.
type Folder struct {
	FS  vfs.FS
	Dir string
	// FileBytes is the size of each file of a tape but the last.
	FileBytes int64
}

func (f Folder) path(id ID, number int64) string {
	return f.FS.PathJoin(f.Dir, fmt.Sprintf(namePattern, id.Shard, id.Edition, number))
}

// Sweep checks that the tapes with these ends are there, and deletes all others.
func (f Folder) Sweep(ends map[ID]int64) error {
	names, err := f.FS.List(f.Dir)
	if err != nil {
		return err
	}
	for id, end := range ends {
		if err := f.check(id, end); err != nil {
			return err
		}
	}
	for _, name := range names {
		var id ID
		var number int64
		_, foreign := fmt.Sscanf(name, namePattern, &id.Shard, &id.Edition, &number)
		if foreign == nil && number*f.FileBytes >= ends[id] {
			err = errors.Join(err, f.FS.Remove(f.FS.PathJoin(f.Dir, name)))
		}
	}
	return err
}

func (f Folder) check(id ID, end int64) error {
	for number := int64(0); end > 0; number, end = number+1, end-f.FileBytes {
		info, err := f.FS.Stat(f.path(id, number))
		if err != nil {
			return fmt.Errorf("%w: %w", shard.ErrDamaged, err)
		}
		if info.Size() < min(end, f.FileBytes) {
			return fmt.Errorf("%w: %s is cut short", shard.ErrDamaged, f.path(id, number))
		}
	}
	return nil
}

func (f Folder) sync() error { return env.SyncDir(f.FS, f.Dir) }

// Tape may be read by many while one Writer extends it.
type Tape struct {
	ID
	folder Folder
	// users counts the owner and the readers.
	users  atomic.Int64
	doomed atomic.Bool

	mu sync.Mutex
	// files has those that were read so far.
	files map[int64]vfs.File
}

// Open returns a tape, which its owner must release or delete. It makes no file yet.
func (f Folder) Open(id ID) *Tape {
	t := &Tape{ID: id, folder: f, files: make(map[int64]vfs.File)}
	t.users.Store(1)
	return t
}

// Retain keeps the tape readable until a matching Release.
func (t *Tape) Retain() { t.users.Add(1) }

// Release ends one use of the tape.
func (t *Tape) Release() (err error) {
	if t.users.Add(-1) > 0 {
		return nil
	}
	for _, file := range t.files {
		err = errors.Join(err, file.Close())
	}
	for number := int64(0); t.doomed.Load() && err == nil; number++ {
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
func (t *Tape) Delete() error {
	t.doomed.Store(true)
	return t.Release()
}

func (t *Tape) file(number int64) (vfs.File, error) {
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

// Expect has the disk start on a place that is before the tape's end, and does not wait for it.
func (t *Tape) Expect(place Place) {
	size := t.folder.FileBytes
	// It is only a hint. The read reports whatever is wrong.
	if file, err := t.file(place.At / size); err == nil {
		_ = file.Prefetch(place.At%size, int64(place.Size))
	}
}

// ReadAt reads bytes that are before the tape's end, unchecked.
func (t *Tape) ReadAt(p []byte, at int64) (n int, _ error) {
	for size := t.folder.FileBytes; n < len(p); {
		file, err := t.file(at / size)
		if err != nil {
			return n, err
		}
		part := p[n:][:min(int64(len(p)-n), size-at%size)]
		if got, err := file.ReadAt(part, at%size); got < len(part) {
			if err == nil || errors.Is(err, io.EOF) {
				err = fmt.Errorf("%w: %s is cut short", shard.ErrDamaged, t.folder.path(t.ID, at/size))
			}
			return n, err
		}
		n, at = n+len(part), at+int64(len(part))
	}
	return n, nil
}
