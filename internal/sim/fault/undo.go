package fault

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

const (
	undoSuffix = ".undo1" // the digit is the version of the format
	keptSuffix = ".kept"
)

type undoAction uint8

const (
	undoGrowth    undoAction = iota + 1 // cut Kept back to Offset
	undoOverwrite                       // write Data to Kept at Offset
	undoNewName                         // remove Path
	undoOldName                         // make Path name Kept again
)

// undo reverses one change. It is logged before the change, so it must be
// harmless if the change never happened.
type undo struct {
	Action undoAction
	Path   string
	Kept   string // a hard link that follows a file through renames and removal
	Offset int64
	Data   []byte
}

// LoseUnflushed takes a LossyDisk back to what was flushed. Call it after the
// process that used the disk has ended, and before the next one opens it.
func LoseUnflushed(undoDir string) error {
	entries, err := os.ReadDir(undoDir) // in order of name, and so of age
	if err != nil {
		return err
	}
	for _, entry := range slices.Backward(entries) {
		name := filepath.Join(undoDir, entry.Name())
		if strings.HasSuffix(name, keptSuffix) {
			continue
		}
		if err := undoLog(name); err != nil {
			return fmt.Errorf("undo %s: %w", name, err)
		}
	}
	return clearUndoDir(undoDir)
}

// clearUndoDir removes only a LossyDisk's own files, in case it was given the wrong folder.
func clearUndoDir(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if ext := filepath.Ext(entry.Name()); ext == undoSuffix || ext == keptSuffix {
			err = errors.Join(err, os.Remove(filepath.Join(dir, entry.Name())))
		}
	}
	return err
}

func undoLog(name string) error {
	if !strings.HasSuffix(name, undoSuffix) {
		return errors.New("not an undo log of this version")
	}
	log, err := os.ReadFile(name)
	if err != nil {
		return err
	}
	var undos []undo
	for decoder := gob.NewDecoder(bytes.NewReader(log)); ; {
		var u undo
		err := decoder.Decode(&u)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			break // a torn last record's change never happened
		}
		if err != nil {
			return err
		}
		undos = append(undos, u)
	}
	for _, u := range slices.Backward(undos) {
		if err := u.apply(); err != nil {
			return err
		}
	}
	return nil
}

func (u undo) apply() error {
	switch u.Action {
	case undoGrowth:
		return os.Truncate(u.Kept, u.Offset)
	case undoOverwrite:
		f, err := os.OpenFile(u.Kept, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = f.WriteAt(u.Data, u.Offset)
		return errors.Join(err, f.Close())
	case undoNewName:
		return os.RemoveAll(u.Path)
	case undoOldName:
		err := errors.Join(os.RemoveAll(u.Path), os.Link(u.Kept, u.Path))
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
			return nil // its folder was lost too
		}
		return err
	}
	return fmt.Errorf("unknown action %d", u.Action)
}
