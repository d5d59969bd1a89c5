package segment

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

const (
	draftSuffix   = ".draft"
	damagedSuffix = ".damaged"
	// syncBytes is how much of a file is sent to the disk at a time, and so may be ahead of a flush of the Raft log.
	syncBytes = 256 << 10
)

// ErrNotHere says that a folder has no sound copy of a segment.
var ErrNotHere = errors.New("this server has no copy")

// Folder holds a server's segments. Each file stands for itself, so the folder needs no other record. It is safe for concurrent use.
type Folder struct {
	fs           vfs.FS
	dir, sumsDir string
	log          *slog.Logger

	mu sync.RWMutex
	// sound has the files of each shard. One that is damaged keeps its bytes under another name until it is mended, since it may be the last.
	sound   map[uint32]map[Info]struct{}
	damaged map[Info]struct{}
	bytes   int64
	// remnants says of each whether it may be read.
	remnants map[Remnant]bool

	drafts, losses atomic.Uint64
	handles        handles
	gone           *objectSums
	evicted        evicted
}

// OpenFolder makes the folder if need be, and deletes what a crash left unfinished.
func OpenFolder(files vfs.FS, dir string, log *slog.Logger) (*Folder, error) {
	if err := env.MakeDir(files, dir, 0o755); err != nil {
		return nil, err
	}
	names, err := files.List(dir)
	if err != nil {
		return nil, err
	}
	f := &Folder{fs: files, dir: dir, log: log, sound: map[uint32]map[Info]struct{}{}, damaged: map[Info]struct{}{}, remnants: map[Remnant]bool{}, gone: newObjectSums()}
	for _, name := range names {
		if r, ok := ParseRemnant(name); ok {
			f.remnants[r] = r.Of != Hash{}
		}
		switch segment, ok := ParseName(strings.TrimSuffix(name, damagedSuffix)); {
		case strings.HasSuffix(name, draftSuffix):
			err = errors.Join(err, files.Remove(files.PathJoin(dir, name)))
		case ok && strings.HasSuffix(name, damagedSuffix):
			f.damaged[segment] = struct{}{}
		case ok:
			f.add(segment)
		}
	}
	for segment := range f.damaged {
		if f.Has(segment) {
			err = errors.Join(err, f.removeDamaged(segment))
		}
	}
	// A process that was killed may have named a file without flushing the name.
	return f, errors.Join(err, env.SyncDir(files, dir))
}

func (f *Folder) path(segment Info) string { return f.fs.PathJoin(f.dir, segment.Name()) }

func (f *Folder) add(segment Info) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.sound[segment.Shard] == nil {
		f.sound[segment.Shard] = map[Info]struct{}{}
	}
	if _, had := f.sound[segment.Shard][segment]; !had {
		f.sound[segment.Shard][segment], f.bytes = struct{}{}, f.bytes+segment.Bytes
	}
}

func (f *Folder) forget(segment Info) (had bool) {
	f.handles.drop(segment)
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, had = f.sound[segment.Shard][segment]; had {
		delete(f.sound[segment.Shard], segment)
		f.bytes -= segment.Bytes
		f.losses.Add(1)
	}
	return had
}

// Has reports whether the folder has a copy that is not known to be damaged.
func (f *Folder) Has(segment Info) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	_, has := f.sound[segment.Shard][segment]
	return has
}

// Of lists a shard's sound copies, in no order.
func (f *Folder) Of(shard uint32) []Info {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return slices.Collect(maps.Keys(f.sound[shard]))
}

// Matching lists the sound copies that match.
func (f *Folder) Matching(match func(Info) bool) (found []Info) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for _, files := range f.sound {
		for segment := range files {
			if match(segment) {
				found = append(found, segment)
			}
		}
	}
	return found
}

// Count is how many sound copies a shard has here.
func (f *Folder) Count(shard uint32) int {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return len(f.sound[shard])
}

// Damaged lists the copies that were found damaged, and are not yet mended.
func (f *Folder) Damaged() []Info {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return slices.Collect(maps.Keys(f.damaged))
}

// Bytes is the size of all sound copies.
func (f *Folder) Bytes() int64 {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.bytes
}

// Losses rises whenever a copy is removed or found damaged.
func (f *Folder) Losses() uint64 { return f.losses.Load() }

// Install checks a file against its hash, and keeps it durably.
func (f *Folder) Install(segment Info, data []byte) error {
	if err := segment.Check(data); err != nil {
		return err
	}
	return f.Keep(File{Info: segment, Data: data})
}

// Keep is Install for a file that was just made or checked.
func (f *Folder) Keep(file File) error {
	segment := file.Info
	if err := f.put(f.path(segment), file.Data); err != nil {
		return err
	}
	f.saveSums(file)
	f.handles.drop(segment)
	f.add(segment)
	return errors.Join(f.removeDamaged(segment), f.RemoveRemnants(segment))
}

// put writes a file durably, whole or not at all.
func (f *Folder) put(path string, data []byte) error {
	draft := f.fs.PathJoin(f.dir, fmt.Sprint(f.drafts.Add(1), draftSuffix))
	err := f.write(draft, data)
	if err == nil {
		err = f.fs.Rename(draft, path)
	}
	if err != nil {
		return errors.Join(err, f.remove(draft))
	}
	return env.SyncDir(f.fs, f.dir)
}

func (f *Folder) write(path string, data []byte) error {
	file, err := f.fs.Create(path, vfs.WriteCategoryUnspecified)
	if errors.Is(err, fs.ErrNotExist) && f.remake(err) == nil {
		file, err = f.fs.Create(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return err
	}
	var piece []byte
	for at := 0; at < len(data) && err == nil; at += syncBytes {
		// A file system may scribble on what it is given.
		piece = append(piece[:0], data[at:min(at+syncBytes, len(data))]...)
		if _, err = file.Write(piece); err == nil {
			_, err = file.SyncTo(int64(at + len(piece)))
		}
	}
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// remake makes the folder again after someone has removed it, unless the one above is gone too.
func (f *Folder) remake(why error) error {
	if _, err := f.fs.Stat(f.fs.PathDir(f.dir)); err != nil {
		return err
	}
	for _, segment := range f.Matching(func(Info) bool { return true }) {
		if _, err := f.fs.Stat(f.path(segment)); errors.Is(err, fs.ErrNotExist) {
			f.condemn(segment, why)
		}
	}
	return env.MakeDir(f.fs, f.dir, 0o755)
}

func (f *Folder) remove(path string) error {
	if err := f.fs.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (f *Folder) removeDamaged(segment Info) error {
	f.mu.Lock()
	_, had := f.damaged[segment]
	delete(f.damaged, segment)
	f.mu.Unlock()
	if !had {
		return nil
	}
	return f.remove(f.path(segment) + damagedSuffix)
}

// Remove deletes the copy, sound or damaged.
func (f *Folder) Remove(segment Info) error {
	f.forget(segment)
	return errors.Join(f.remove(f.path(segment)), f.removeDamaged(segment), f.removeSums(segment))
}

// ReadAt reads a part of the copy.
func (f *Folder) ReadAt(_ context.Context, segment Info, p []byte, at int64) error {
	return f.open(segment, func(file Source) error { return file.ReadAt(context.Background(), segment, p, at) })
}

// Verified returns the whole copy, checked against its hash.
func (f *Folder) Verified(ctx context.Context, segment Info) (data []byte, _ error) {
	f.handles.drop(segment) // It must be the file that has the name now.
	err := f.open(segment, func(file Source) (err error) {
		data, err = Read(ctx, file, segment)
		return err
	})
	return data, err
}

// open lends out the copy's file. If it is gone, or use finds it damaged, it no longer counts.
func (f *Folder) open(segment Info, use func(Source) error) error {
	if !f.Has(segment) {
		return f.openRemnant(segment, use)
	}
	err := f.lend(segment, Info.Name, use)
	if isDamage(err) {
		f.condemn(segment, err)
	} else if errors.Is(err, fs.ErrPermission) && f.forget(segment) { // It keeps its name, since its bytes may be sound.
		f.log.Error("a segment may not be opened, and will be fetched again", "file", f.path(segment), "error", err)
	}
	return err
}

// Rediscover counts a file that has the segment's name, if it can be read now and is sound.
func (f *Folder) Rediscover(ctx context.Context, segment Info) bool {
	file, err := f.fs.Open(f.path(segment))
	if err != nil {
		return false
	}
	data, err := Read(ctx, openFile{file}, segment)
	return errors.Join(err, file.Close()) == nil && f.Keep(File{Info: segment, Data: data}) == nil
}

func (f *Folder) lend(segment Info, name func(Info) string, use func(Source) error) error {
	file, err := f.handles.get(segment, func(segment Info) (vfs.File, error) { return f.fs.Open(f.fs.PathJoin(f.dir, name(segment))) })
	if err != nil {
		return err
	}
	return errors.Join(use(checkedFile{f, file}), file.Close())
}

func isDamage(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, env.ErrUnreadable)
}

func (f *Folder) condemn(segment Info, why error) {
	if had := f.forget(segment); !had {
		return
	}
	f.log.Error("a segment is damaged, and will be fetched again", "file", f.path(segment), "error", why)
	if err := f.fs.Rename(f.path(segment), f.path(segment)+damagedSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.log.Warn("could not rename a damaged segment", "error", err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.damaged[segment] = struct{}{}
}

func (i Info) hasBytes(at int64, count int) error {
	if at < 0 || int64(count) > i.Bytes-at {
		return fmt.Errorf("%v has no bytes %d to %d", i, at, at+int64(count))
	}
	return nil
}

type openFile struct{ vfs.File }

func (f openFile) ReadAt(_ context.Context, segment Info, p []byte, at int64) error {
	if err := segment.hasBytes(at, len(p)); err != nil {
		return err
	}
	switch n, err := f.File.ReadAt(p, at); {
	case n == len(p):
		return nil
	case err == nil || errors.Is(err, io.EOF):
		return fmt.Errorf("%w: it is cut short", ErrDamaged)
	default:
		return err
	}
}
