package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// restoringFile is there from before a restore writes anything until it has written all.
const restoringFile = "restoring"

// Restore has fill write to an empty folder, or to one whose restore was cut short.
// No server starts on the folder unless fill succeeds. spare names what may be there all the same, and is deleted.
func (f *Folder) Restore(spare []string, fill func() error) error {
	names, err := f.content()
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(spare, name) })
	if len(names) > 0 && !slices.Contains(names, restoringFile) {
		return fmt.Errorf("the data folder %s is not empty: it holds %s", f.dir, names[0])
	}
	if err := f.Write(restoringFile, nil); err != nil {
		return err
	}
	if err := f.clear(); err != nil {
		return err
	}
	if err = fill(); err != nil {
		if clearing := f.clear(); clearing != nil {
			return errors.Join(err, clearing)
		}
		// An empty folder may be used under other settings.
		err = errors.Join(err, f.Remove(identityFile))
	}
	return errors.Join(err, f.Remove(restoringFile), env.SyncDir(f.fs, f.dir))
}

// content lists all but what an unused folder may hold.
func (f *Folder) content() ([]string, error) {
	names, err := f.fs.List(f.dir)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool {
		return name == lockFile || name == identityFile || name == restoringFile+".new" || name == "lost+found"
	}), err
}

func (f *Folder) clear() error {
	names, err := f.content()
	for _, name := range names {
		if name != restoringFile {
			err = errors.Join(err, f.fs.RemoveAll(f.Path(name)))
		}
	}
	return errors.Join(err, env.SyncDir(f.fs, f.dir))
}

// CheckRestored fails if a restore to the folder was cut short.
func (f *Folder) CheckRestored() error {
	_, err := f.fs.Stat(f.Path(restoringFile))
	switch {
	case err == nil:
		return fmt.Errorf("a restore to the data folder %s did not finish; run it again", f.dir)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	default:
		return err
	}
}
