package segment

import (
	"errors"
	"slices"
	"sync"

	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

const evictedSuffix = ".evicted"

// evicted lists the segments whose sums have stayed on the disk, so that a restart does not cost a whole read of each.
type evicted struct {
	mu       sync.Mutex
	segments fifo.Queue[Info]
	bytes    int64
}

// Evict is Remove for a copy that the archive stands in for.
func (f *Folder) Evict(segment Info) (err error) {
	f.gone.keep(segment, f.loadSums(segment, f.sumsPath(segment)))
	if f.sumsDir != "" && f.fs.Rename(f.sumsPath(segment), f.evictedPath(segment)) == nil {
		err = f.noteEvicted(segment)
	}
	return errors.Join(err, f.Remove(segment))
}

func (f *Folder) evictedPath(segment Info) string {
	return f.fs.PathJoin(f.sumsDir, segment.Name()+evictedSuffix)
}

func (f *Folder) noteEvicted(segment Info) (err error) {
	const blockBytes = 4 << 10
	room := func(of Info) int64 { return max(of.Bytes/summedBytes*sumBytes, blockBytes) }
	e := &f.evicted
	e.mu.Lock()
	defer e.mu.Unlock()
	e.segments.Push(segment)
	for e.bytes += room(segment); e.bytes > keptSumBytes; {
		first := e.segments.Pop()
		e.bytes -= room(first)
		err = errors.Join(err, f.remove(f.evictedPath(first)))
	}
	return err
}

// sumsOfGone returns nil if there are none.
func (f *Folder) sumsOfGone(segment Info) []byte {
	if sums := f.gone.get(segment); sums != nil {
		return sums
	}
	sums := f.loadSums(segment, f.evictedPath(segment))
	if !slices.ContainsFunc(sums, func(b byte) bool { return b != 0 }) {
		return nil
	}
	f.gone.keep(segment, sums)
	return sums
}
