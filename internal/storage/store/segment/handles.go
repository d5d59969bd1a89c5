package segment

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// A failover makes thousands of small reads a second from the newest segments, and opening a file costs more than one of those.
// So up to maxHandles files stay open, each for handleTime.
const (
	maxHandles = 1024
	handleTime = time.Second
)

type handles struct {
	mu   sync.RWMutex
	open map[Info]*handle
}

// handle is closed by its last user. The list counts as one.
type handle struct {
	vfs.File
	users atomic.Int32
	// summing is held to set sums.
	summing syncx.Lock
	sums    atomic.Pointer[[]byte]
}

// Close ends one use.
func (h *handle) Close() error {
	if h.users.Add(-1) > 0 {
		return nil
	}
	return h.File.Close()
}

// get returns a segment's file, which the caller must close.
func (hs *handles) get(segment Info, open func(Info) (vfs.File, error)) (*handle, error) {
	hs.mu.RLock()
	h := hs.open[segment]
	if h != nil {
		h.users.Add(1)
	}
	hs.mu.RUnlock()
	if h != nil {
		return h, nil
	}
	file, err := open(segment)
	if err != nil {
		return nil, err
	}
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if h = hs.open[segment]; h != nil {
		h.users.Add(1)
		_ = file.Close() // It was not even read.
		return h, nil
	}
	h = &handle{File: file, summing: syncx.NewLock()}
	if h.users.Store(1); len(hs.open) >= maxHandles {
		return h, nil
	}
	if hs.open == nil {
		hs.open = map[Info]*handle{}
	}
	h.users.Add(1)
	hs.open[segment] = h
	time.AfterFunc(handleTime, func() { hs.drop(segment) })
	return h, nil
}

func (hs *handles) drop(segment Info) {
	hs.mu.Lock()
	h := hs.open[segment]
	delete(hs.open, segment)
	hs.mu.Unlock()
	if h != nil {
		_ = h.Close() // It was only read.
	}
}
