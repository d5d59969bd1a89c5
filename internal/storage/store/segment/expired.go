package segment

import (
	"context"
	"fmt"
	"sync"
)

// Floor is the number of the last entry that has expired.
func (l List) Floor() uint64 { return l.floor }

// WithFloor returns the list with another. Expired segments stay on it, since indexes and the archive count them.
func (l List) WithFloor(floor uint64) List {
	l.floor = floor
	return l
}

// Expired reports whether all the entries of a segment or an index have. Files of keys never do.
func (l List) Expired(i Info) bool { return !i.OfKeys() && i.Through <= l.floor }

// Needless reports whether nothing reads a segment any more.
func (l List) Needless(i Info) bool { return l.Replaced(i) || l.Expired(i) }

// Emptied stands in for an expired segment in Merge.
func Emptied(i Info) File { return File{Info: i, emptied: true} }

// heldFiles are whole segments in memory, which are about to be read all over.
type heldFiles struct {
	mu    sync.RWMutex
	files map[Hash]heldFile
}

type heldFile []byte

func (data heldFile) ReadAt(_ context.Context, segment Info, p []byte, at int64) error {
	if err := segment.hasBytes(at, len(p)); err != nil {
		return fmt.Errorf("%v: %w", segment, err)
	}
	copy(p, data[at:])
	return nil
}

// Hold has reads use a checked file in place of any source but this server's copy, until release.
func (r *Reader) Hold(file File) (release func()) {
	h := &r.held
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.files == nil {
		h.files = map[Hash]heldFile{}
	}
	h.files[file.Hash] = file.Data
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.files, file.Hash)
	}
}

func (h *heldFiles) find(segment Info) heldFile {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.files[segment.Hash]
}
