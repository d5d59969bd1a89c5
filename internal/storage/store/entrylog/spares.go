package entrylog

import (
	"fmt"
	"sync"
)

// mostSpares bounds the files that wait to be written again.
const mostSpares = 64

const sparePattern = "%d.spare"

// Spares keeps files that have left the front of an entry log, to become the next files of any entry log in the folder. Writing over
// a file takes less than half the time and CPU of filling a new one. Its zero value is ready, and a nil one keeps none.
type Spares struct {
	// mu is never held across a call to the disk, which may stall.
	mu    sync.Mutex
	paths []string
	made  int
}

// newName returns "" if there are spares enough.
func (s *Spares) newName() string {
	if s == nil {
		return ""
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.paths) >= mostSpares {
		return ""
	}
	s.made++
	return fmt.Sprintf(sparePattern, s.made)
}

func (s *Spares) add(path string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.paths = append(s.paths, path)
}

// take returns "" if there is no spare.
func (s *Spares) take() (path string) {
	if s == nil {
		return ""
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := len(s.paths) - 1; last >= 0 {
		path, s.paths = s.paths[last], s.paths[:last]
	}
	return path
}

// retire keeps a file that no one will read again as a spare, or removes it.
func (f Folder) retire(path string) error {
	name := f.Spares.newName()
	if info, err := f.FS.Stat(path); name == "" || err != nil || info.Size() != f.FileBytes {
		return f.FS.Remove(path)
	}
	spare := f.FS.PathJoin(f.Dir, name)
	if err := f.FS.Rename(path, spare); err != nil {
		return err
	}
	f.Spares.add(spare)
	return nil
}

// reuse puts a spare at a path, if there is one. The caller must flush the folder before it writes there.
func (f Folder) reuse(path string) error {
	if spare := f.Spares.take(); spare != "" {
		return f.FS.Rename(spare, path)
	}
	return nil
}
