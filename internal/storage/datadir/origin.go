package datadir

import (
	"errors"
	"io/fs"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// OriginFile has the env.Env.Origin of a file that changes with every saved step. So any copy of the folder's files that is
// put back shows, though nothing in them says how old it is. An operator who knows that a copy is the latest deletes this.
const OriginFile = "origin"

// TakeOrigin reports whether the folder has noted another origin than this. If not, it forgets the note, so that the file may be made anew.
func (f *Folder) TakeOrigin(origin string) (copied bool, _ error) {
	noted, err := f.Read(OriginFile)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case err != nil && !errors.Is(err, ErrDamaged):
		return false, err
	case origin != "" && !env.SameOrigin(origin, string(noted)):
		return true, nil
	}
	return false, errors.Join(f.Remove(OriginFile), env.SyncDir(f.fs, f.dir))
}

// NoteOrigin does nothing with an empty one.
func (f *Folder) NoteOrigin(origin string) error {
	if origin == "" {
		return nil
	}
	return f.Write(OriginFile, []byte(origin))
}
