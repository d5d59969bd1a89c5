package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

const (
	// drafts is the folder of objects that are being written. One older than draftLife was left by a crash.
	drafts    = ".drafts"
	draftLife = 24 * time.Hour
	// mostCalls bounds the threads that a network file system can hold while it hangs.
	mostCalls = 64
)

type folder struct {
	disk  vfs.FS
	root  string
	calls chan struct{}
}

// Folder is a store in a folder. It never makes the folder itself, whose absence may mean that it is not mounted.
func Folder(disk vfs.FS, root string) Store {
	return &folder{disk, root, make(chan struct{}, mostCalls)}
}

func (f *folder) String() string { return f.root }

func (f *folder) path(name string) string { return f.disk.PathJoin(f.root, name) }

// call leaves work behind if the context ends first, since a system call cannot be interrupted.
func call[T any](ctx context.Context, f *folder, written int64, work func(*Watch) (T, error)) (none T, _ error) {
	ctx, watch := Watched(ctx, written)
	var result T
	done := make(chan error, 1)
	select {
	case f.calls <- struct{}{}:
		go func() {
			defer func() { <-f.calls }()
			_, err := f.disk.Stat(f.root)
			if err == nil {
				result, err = work(watch)
				// If the folder has gone meanwhile, what the work found absent is not lost.
				if _, gone := f.disk.Stat(f.root); gone != nil {
					err = gone
				}
			}
			done <- err
		}()
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return result, watch.End(err)
	case <-ctx.Done():
		return none, fmt.Errorf("the folder %s: %w", f.root, watch.End(ctx.Err()))
	}
}

func (f *folder) Put(ctx context.Context, name string, content *io.SectionReader) error {
	_, err := call(ctx, f, content.Size(), func(watch *Watch) (any, error) {
		// A folder that has been written to before has drafts.
		if _, err := f.disk.Stat(f.path(drafts)); err != nil {
			if err := f.checkMounted(); err != nil {
				return nil, err
			}
		}
		dir, draft := f.disk.PathDir(f.path(name)), f.path(drafts+"/"+rand.Text())
		if err := errors.Join(f.makeDir(dir), f.makeDir(f.path(drafts)), env.SyncParents(f.disk, dir)); err != nil {
			return nil, err
		}
		f.sweepDrafts()
		file, err := f.disk.Create(draft, vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, err
		}
		if _, err = io.Copy(file, watch.Reader(io.NewSectionReader(content, 0, content.Size()))); err == nil {
			err = file.Sync()
		}
		if err = errors.Join(err, file.Close(), ctx.Err()); err == nil {
			err = f.disk.Rename(draft, f.path(name))
		}
		if err != nil {
			return nil, errors.Join(err, f.disk.Remove(draft))
		}
		return nil, env.SyncDir(f.disk, dir)
	})
	return err
}

// makeDir looks for the root again, since making a folder makes all that are above it.
func (f *folder) makeDir(dir string) error {
	if _, err := f.disk.Stat(dir); err == nil {
		return nil
	}
	if _, err := f.disk.Stat(f.root); err != nil {
		return err
	}
	return f.disk.MkdirAll(dir, 0o750)
}

// sweepDrafts ignores errors, since other servers sweep too.
func (f *folder) sweepDrafts() {
	names, _ := f.disk.List(f.path(drafts))
	for _, name := range names {
		path := f.path(drafts + "/" + name)
		if info, err := f.disk.Stat(path); err == nil && !info.ModTime().IsZero() && time.Since(info.ModTime()) > draftLife {
			_ = f.disk.Remove(path)
		}
	}
}

func (f *folder) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return call(ctx, f, 0, func(watch *Watch) ([]byte, error) {
		file, err := f.disk.Open(f.path(name))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%s: %w", name, ErrMissing)
		} else if err != nil {
			return nil, err
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil {
			return nil, err
		}
		data := make([]byte, max(min(length, info.Size()-offset), 0))
		_, err = io.ReadFull(watch.Reader(io.NewSectionReader(file, offset, length)), data)
		return data, err
	})
}

func (f *folder) List(ctx context.Context, dir string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		names, err := call(ctx, f, 0, func(*Watch) ([]string, error) {
			names, err := f.disk.List(f.path(dir))
			return names, unlessAbsent(err)
		})
		slices.Sort(names)
		for i := 0; err == nil && i < len(names); i++ {
			var info fs.FileInfo
			info, err = call(ctx, f, 0, func(*Watch) (fs.FileInfo, error) {
				info, err := f.disk.Stat(f.path(dir + "/" + names[i]))
				return info, unlessAbsent(err)
			})
			if err == nil && info != nil && !info.IsDir() && !strings.HasPrefix(names[i], ".") && !yield(Object{names[i], info.Size()}, nil) {
				return
			}
		}
		if err != nil {
			yield(Object{}, err)
		}
	}
}

func (f *folder) Delete(ctx context.Context, name string) error {
	_, err := call(ctx, f, 0, func(*Watch) (any, error) { return nil, unlessAbsent(f.disk.Remove(f.path(name))) })
	return err
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
