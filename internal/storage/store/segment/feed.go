package segment

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/shard"
)

// Entries that were saved one after another lie all over their segment. So a feed unpacks
// the whole file for a window of them, which is kept for its next reads.
const (
	// windowBytes bounds the windows of all feeds.
	windowBytes = 96 << 20
	windowLife  = 10 * time.Second
	// usualRatio guesses a segment's size when it is unpacked, if no window says more.
	usualRatio = 4
)

type window struct {
	of Hash
	// after is the number before the first entry's.
	after   uint64
	entries []windowEntry
	bytes   int
}

type windowEntry struct {
	subject []byte
	link    shard.Link
}

type windows struct {
	mu sync.Mutex
	// kept has the newest last.
	kept []*window
}

// find returns the window with the entry after a number, if there is one, and the size of an entry of its segment, if that is known.
func (c *windows) find(segment Info, after uint64) (found *window, entryBytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, w := range c.kept {
		if w.of == segment.Hash {
			if entryBytes = w.bytes / len(w.entries); after-w.after < uint64(len(w.entries)) {
				found = w
			}
		}
	}
	return found, entryBytes
}

// room is the size of the next window. It shrinks as more are in use, until they all fit.
func (c *windows) room() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return windowBytes / (len(c.kept)*3/2 + 6)
}

func (c *windows) keep(fresh *window) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// A feed has no more use for the window that it has left.
	c.kept = slices.DeleteFunc(c.kept, func(w *window) bool { return w.of == fresh.of && w.after+uint64(len(w.entries)) == fresh.after })
	c.kept = append(c.kept, fresh)
	for i, size := len(c.kept)-1, 0; i > 0; i-- {
		if size += c.kept[i].bytes; size+c.kept[i-1].bytes > windowBytes {
			c.kept = slices.Delete(c.kept, 0, i)
			break
		}
	}
	of, after := fresh.of, fresh.after
	time.AfterFunc(windowLife, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.kept = slices.DeleteFunc(c.kept, func(w *window) bool { return w.of == of && w.after == after })
	})
}

// Feed visits a shard's entries after one number, through another, and reports whether visit wants more.
// It waits for no other source: it stops with a *Loan, which lasts no longer than the context. Its other error is ErrUnavailable.
func (r *Reader) Feed(ctx context.Context, list List, after, through uint64, visit func(subject []byte, link shard.Link) bool) (more bool, _ error) {
	for after < through {
		holding := list.After(0, after, 1)
		if len(holding) == 0 {
			return false, fmt.Errorf("entry %d: %w: no segment lists it", after+1, ErrUnavailable)
		}
		segment := r.forFeed(list, holding[0], after)
		w, entryBytes := r.windows.find(segment, after)
		if w == nil {
			var err error
			if w, err = r.readWindow(ctx, segment, after, r.windows.room(), entryBytes); err != nil {
				return false, err
			}
			r.windows.keep(w)
		}
		for _, entry := range w.entries[after-w.after : min(through-w.after, uint64(len(w.entries)))] {
			if after++; !visit(entry.subject, entry.link) {
				return false, nil
			}
		}
	}
	return true, nil
}

const (
	windowEntryBytes = 88
	// slabBytes is how much of a window is allocated at a time.
	slabBytes = 64 << 10
)

func (r *Reader) readWindow(ctx context.Context, segment Info, after uint64, room, entryBytes int) (*window, error) {
	file, err := r.atHand(ctx, segment)
	if err != nil {
		return nil, err
	}
	if entryBytes == 0 {
		entryBytes = windowEntryBytes + int(uint64(usualRatio*segment.Bytes)/(segment.Through-segment.After))
	}
	w := &window{of: segment.Hash, after: after, entries: make([]windowEntry, min(uint64(room/entryBytes+1), segment.Through-after))}
	var slab, name []byte
	own := func(b []byte) []byte {
		if w.bytes += len(b); len(slab)+len(b) > cap(slab) {
			slab = make([]byte, 0, max(slabBytes, len(b)))
		}
		slab = append(slab, b...)
		return slices.Clip(slab[len(slab)-len(b):])
	}
	found, through := 0, after+uint64(len(w.entries))
	err = file.Entries(nil, func(subject []byte, entry Entry) bool {
		if entry.Number > after && entry.Number <= through {
			if string(name) != string(subject) {
				name = own(subject)
			}
			entry.Entry, found, w.bytes = own(entry.Entry), found+1, w.bytes+windowEntryBytes
			w.entries[entry.Number-after-1] = windowEntry{name, entry.Link}
		}
		return entry.Number < through
	})
	if err != nil || found != len(w.entries) {
		return nil, fmt.Errorf("%v: %w: its hash is right, but its entries cannot be read", segment, ErrUnavailable)
	}
	return w, nil
}
