package tape

import (
	"fmt"
	"sync"
)

// mostSpares bounds the files that wait to be written again.
const mostSpares = 64

const sparePattern = "%d.spare"

// Spares keeps files that have left the front of a tape, to become the next files of any tape in the folder. Writing over
// a file takes less than half the time and CPU of filling a new one. Its zero value is ready, and a nil one keeps none.
type Spares struct {
	mu    sync.Mutex
	count int
}

func (f Folder) sparePath(number int) string {
	return f.FS.PathJoin(f.Dir, fmt.Sprintf(sparePattern, number))
}

// retire keeps a file that no one will read again as a spare, or removes it.
func (f Folder) retire(path string) error {
	if kept, err := f.keep(path); kept || err != nil {
		return err
	}
	return f.FS.Remove(path)
}

func (f Folder) keep(path string) (bool, error) {
	if f.Spares == nil {
		return false, nil
	}
	f.Spares.mu.Lock()
	defer f.Spares.mu.Unlock()
	info, err := f.FS.Stat(path)
	if err != nil || info.Size() != f.FileBytes || f.Spares.count == mostSpares {
		return false, nil //nolint:nilerr // Removing it reports whatever is wrong.
	}
	if err := f.FS.Rename(path, f.sparePath(f.Spares.count)); err != nil {
		return false, err
	}
	f.Spares.count++
	return true, nil
}

// reuse puts a spare at a path, if there is one. The caller must flush the folder before it writes there.
func (f Folder) reuse(path string) error {
	if f.Spares == nil {
		return nil
	}
	f.Spares.mu.Lock()
	defer f.Spares.mu.Unlock()
	if f.Spares.count == 0 {
		return nil
	}
	f.Spares.count--
	return f.FS.Rename(f.sparePath(f.Spares.count), path)
}
