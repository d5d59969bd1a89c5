package segment

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Another server checks what it sends, but an archive does not. So a part of an object is checked by the sums of the copy that was
// dropped for it. Without those, the whole object is read once, and gives new ones if it matches its hash.
const (
	// keptSumBytes has the sums of 32 GiB.
	keptSumBytes = 32 << 20
	// vouchingBytes bounds the objects that are read whole at once.
	vouchingBytes = 64 << 20
)

// objectSums has the sums of segments that are not here.
type objectSums struct {
	mu      sync.Mutex
	kept    map[Hash][]byte
	bytes   int
	reading map[Hash]*wholeRead
	room    *semaphore.Weighted
}

type wholeRead struct {
	done chan struct{}
	data []byte
	err  error
}

func newObjectSums() *objectSums {
	return &objectSums{kept: map[Hash][]byte{}, reading: map[Hash]*wholeRead{}, room: semaphore.NewWeighted(vouchingBytes)}
}

func (o *objectSums) get(segment Info) []byte {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.kept[segment.Hash]
}

func (o *objectSums) keep(segment Info, sums []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	// A map's order makes this drop them at random.
	for hash, kept := range o.kept {
		if o.bytes <= keptSumBytes {
			break
		}
		o.bytes -= len(hash) + len(kept)
		delete(o.kept, hash)
	}
	if o.kept[segment.Hash] == nil {
		o.bytes += len(segment.Hash) + len(sums)
	}
	o.kept[segment.Hash] = sums
}

// vouched is an archive that gives only bytes which their segment's hash vouches for.
type vouched struct {
	*Reader
	archive Source
}

func (v vouched) ReadAt(ctx context.Context, segment Info, p []byte, at int64) error {
	if err := segment.hasBytes(at, len(p)); err != nil {
		return err
	}
	if sums := v.Folder.sumsOfGone(segment); sums != nil {
		if found, err := readSummed(ctx, v.archive, segment, p, at); err != nil || found.match(&sums) {
			return err
		}
	}
	whole := v.readWhole(segment)
	select {
	case <-whole.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	if whole.err == nil {
		copy(p, whole.data[at:])
	}
	return whole.err
}

// readWhole goes on when its caller gives up, so that a retry gets further, however slow the archive is.
func (v vouched) readWhole(segment Info) *wholeRead {
	o := v.Folder.gone
	o.mu.Lock()
	defer o.mu.Unlock()
	if whole := o.reading[segment.Hash]; whole != nil {
		return whole
	}
	whole := &wholeRead{done: make(chan struct{})}
	o.reading[segment.Hash] = whole
	v.inBackground(func(ctx context.Context) {
		defer close(whole.done)
		weight := min(segment.Bytes, vouchingBytes)
		if whole.err = o.room.Acquire(ctx, weight); whole.err == nil {
			defer o.room.Release(weight)
			whole.data, whole.err = Read(ctx, v.archive, segment)
		}
		if whole.err == nil {
			o.keep(segment, appendSums(nil, segment, whole.data))
		}
		o.mu.Lock()
		defer o.mu.Unlock()
		delete(o.reading, segment.Hash)
	})
	return whole
}

func (r *Reader) inBackground(work func(context.Context)) {
	if r.Ended == nil {
		go work(context.Background())
		return
	}
	r.Users.Go(func() { work(r.Ended) })
}
