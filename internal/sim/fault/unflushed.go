package fault

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// batch is the undo log of changes to one file's data or one folder's names. A
// flush seals it as it starts, so that later changes are not covered, and
// deletes it as it ends. LossyDisk.mu guards it.
type batch struct {
	target  fs.FileInfo
	log     *os.File
	encoder *gob.Encoder
	kept    []string
	size    int64 // of a file, when the batch began
	sealed  bool
}

func (d *LossyDisk) newName(suffix string) string {
	d.serial++
	return filepath.Join(d.undoDir, fmt.Sprintf("%016d%s", d.serial, suffix))
}

// batchFor returns a target's unsealed batch, which it starts if there is none.
func (d *LossyDisk) batchFor(target fs.FileInfo) (*batch, error) {
	for _, b := range slices.Backward(d.batches) {
		if !b.sealed && os.SameFile(b.target, target) {
			return b, nil
		}
	}
	log, err := os.Create(d.newName(undoSuffix))
	if err != nil {
		return nil, err
	}
	b := &batch{target: target, log: log, encoder: gob.NewEncoder(log)}
	d.batches = append(d.batches, b)
	return b, nil
}

// keep holds on to a file for as long as the batch lasts.
func (d *LossyDisk) keep(b *batch, name string) (string, error) {
	kept := d.newName(keptSuffix)
	if err := os.Link(name, kept); err != nil {
		return "", err
	}
	b.kept = append(b.kept, kept)
	return kept, nil
}

// saveName logs what a name stands for, before that changes.
func (d *LossyDisk) saveName(name string) error {
	name, err := filepath.Abs(name)
	if err != nil {
		return err
	}
	folder, err := os.Stat(filepath.Dir(name))
	if err != nil {
		return err
	}
	b, err := d.batchFor(folder)
	if err != nil {
		return err
	}
	kept, err := d.keep(b, name)
	if errors.Is(err, fs.ErrNotExist) {
		return b.encoder.Encode(undo{Action: undoNewName, Path: name})
	}
	if err != nil {
		return err
	}
	return b.encoder.Encode(undo{Action: undoOldName, Path: name, Kept: kept})
}

// saveData logs a range of a file, before it is written.
func (d *LossyDisk) saveData(f *lossyFile, offset int64, length int) error {
	b, err := d.batchFor(f.identity)
	if err != nil {
		return err
	}
	if len(b.kept) == 0 {
		if err := d.saveSize(b, f); err != nil {
			return err
		}
	}
	if offset >= b.size {
		return nil
	}
	old := make([]byte, min(int64(length), b.size-offset))
	if _, err := f.ReadAt(old, offset); err != nil {
		return err
	}
	return b.encoder.Encode(undo{Action: undoOverwrite, Kept: b.kept[0], Offset: offset, Data: old})
}

func (d *LossyDisk) saveSize(b *batch, f *lossyFile) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	b.size = info.Size()
	kept, err := d.keep(b, f.kept)
	if err != nil {
		return err
	}
	return b.encoder.Encode(undo{Action: undoGrowth, Kept: kept, Offset: b.size})
}

// flush makes the changes to a target so far safe, once sync has succeeded.
func (d *LossyDisk) flush(target fs.FileInfo, sync func() error) error {
	covered := d.seal(target)
	if err := sync(); err != nil {
		return err
	}
	kept, err := d.forget(covered)
	for _, name := range kept { // off the lock, since freeing a large file is slow
		err = errors.Join(err, os.Remove(name))
	}
	return err
}

func (d *LossyDisk) seal(target fs.FileInfo) (sealed []*batch) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, b := range d.batches {
		if os.SameFile(b.target, target) {
			b.sealed = true
			sealed = append(sealed, b)
		}
	}
	return sealed
}

// forget deletes the oldest logs first, so that a kill half-way leaves a state
// that once existed. It returns the links that they no longer need.
func (d *LossyDisk) forget(batches []*batch) (kept []string, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, b := range batches {
		if i := slices.Index(d.batches, b); i >= 0 {
			d.batches = slices.Delete(d.batches, i, i+1)
			err = errors.Join(err, os.Remove(b.log.Name()), b.log.Close())
			kept = append(kept, b.kept...)
		}
	}
	return kept, err
}
