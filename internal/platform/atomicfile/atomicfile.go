// Package atomicfile writes the files that commands leave for people. A file gets
// its name only once it is whole, and both then outlast a power cut.
package atomicfile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Content writes a file's bytes.
type Content func(io.Writer) error

// Bytes is content that is known already.
func Bytes(data []byte) Content {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}

// Create writes a new file, and refuses to overwrite one.
func Create(path string, mode fs.FileMode, content Content) error {
	if err := checkAbsent(path); err != nil {
		return err
	}
	return write(path, mode, content, func(draft string) error {
		if os.Link(draft, path) == nil {
			return os.Remove(draft)
		}
		// Either the name was taken meanwhile, or this file system has no links.
		if err := checkAbsent(path); err != nil {
			return err
		}
		return os.Rename(draft, path)
	})
}

func checkAbsent(path string) error {
	_, err := os.Lstat(path)
	switch {
	case err == nil:
		return fmt.Errorf("%s exists, and will not be overwritten", path)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	}
	return err
}

// Replace writes a file, through any symbolic link. A reader sees the old content
// or the new, and nothing between. mode is for a file that does not exist yet.
func Replace(path string, mode fs.FileMode, content Content) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	if old, err := os.Stat(path); err == nil {
		if !old.Mode().IsRegular() {
			return fmt.Errorf("%s is not a regular file", path)
		}
		mode = old.Mode().Perm()
	}
	return write(path, mode, content, func(draft string) error { return os.Rename(draft, path) })
}

var draftSuffix = regexp.MustCompile(`^\.[A-Z2-7]{8}\.partial$`)

// RemoveDrafts removes what it can of the drafts that killed writers of a file left. Nobody else may be writing it.
func RemoveDrafts(path string) {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	entries, _ := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		if suffix, ok := strings.CutPrefix(entry.Name(), filepath.Base(path)); ok && draftSuffix.MatchString(suffix) {
			_ = os.Remove(path + suffix)
		}
	}
}

// MakeDir makes a private folder, and those above it that are missing.
func MakeDir(path string) error { return env.MakeDir(vfs.Default, path, 0o700) }

func write(path string, mode fs.FileMode, content Content, name func(draft string) error) error {
	draft, err := os.OpenFile(path+"."+rand.Text()[:8]+".partial", os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	if err = content(draft); err == nil {
		err = flush(draft)
	}
	if err = errors.Join(err, draft.Close()); err == nil {
		err = name(draft.Name())
	}
	if err != nil {
		return errors.Join(err, os.Remove(draft.Name()))
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(flush(dir), dir.Close())
}

// flush is where tests learn what would outlast a power cut.
var flush = (*os.File).Sync
