package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// trialMark names an empty file by a lifetime and one of its trials.
	trialMark = "trial-%x-%x"
	// keptMarks is far more than the deaths that set a subject aside.
	keptMarks = 32
)

// MarkTrial leaves a sign that this lifetime is running handlers which may end its process, until unmark is called.
// It flushes nothing: the sign must outlast the process, and a loss of power is no handler's doing.
func (f *Folder) MarkTrial(boot, trial uint64) (unmark func() error, _ error) {
	path := f.Path(fmt.Sprintf(trialMark, boot, trial))
	file, err := f.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return func() error { return f.fs.Remove(path) }, file.Close()
}

// DiedOnTrial lists the latest lifetimes that left a mark, and deletes the marks of earlier ones.
func (f *Folder) DiedOnTrial() (boots []uint64, _ error) {
	type mark struct {
		path string
		boot uint64
		made int64
	}
	names, err := f.fs.List(f.dir)
	var marks []mark
	for _, name := range names {
		m, trial := mark{path: f.Path(name)}, uint64(0)
		if _, other := fmt.Sscanf(name, trialMark, &m.boot, &trial); other != nil {
			continue
		}
		if info, err := f.fs.Stat(m.path); err == nil {
			m.made = info.ModTime().UnixNano()
		}
		marks = append(marks, m)
	}
	slices.SortFunc(marks, func(a, b mark) int { return cmp.Compare(b.made, a.made) })
	for i, m := range marks {
		if i < keptMarks {
			boots = append(boots, m.boot)
		} else {
			err = errors.Join(err, f.fs.Remove(m.path))
		}
	}
	return boots, err
}
