package client

import (
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

// A server reads a busy stream no faster than it answers it. If one slow subject filled the stream's
// room there, every request behind would go at that subject's pace. So its surplus waits in the client.

// subjectWindow is how many attempts a link must have under way before it counts them by subject, and how many it then lets one have.
const subjectWindow = 1024

// windows shares a busy link among subjects.
type windows struct {
	open map[subject.Hash]int
	// surplus holds the calls of subjects that had no room. Like those in the link's queue, they have not been sent.
	surplus map[subject.Hash]*fifo.Queue[*call]
}

func newWindows() windows {
	return windows{open: map[subject.Hash]int{}, surplus: map[subject.Hash]*fifo.Queue[*call]{}}
}

func (w *windows) hasRoom(to subject.Hash) bool { return w.open[to] < subjectWindow }

// setAside keeps a call if it must wait its subject's turn.
func (w *windows) setAside(k *call) bool {
	surplus := w.surplus[k.to.hash]
	if surplus == nil && w.hasRoom(k.to.hash) {
		return false
	}
	if surplus == nil {
		surplus = new(fifo.Queue[*call])
		w.surplus[k.to.hash] = surplus
	}
	surplus.Push(k)
	return true
}

// count notes an attempt that begins. One that awaits settlements is free, since its server stops counting it once its step is saved.
func (w *windows) count(k *call, underWay int) {
	if k.counted = underWay >= subjectWindow && k.awaitUntil.IsZero(); k.counted {
		w.open[k.to.hash]++
	}
}

// discount notes an attempt that ends, and reports whether a call was waiting for that.
func (w *windows) discount(k *call) bool {
	if !k.counted {
		return false
	}
	k.counted = false
	if left := w.open[k.to.hash] - 1; left > 0 {
		w.open[k.to.hash] = left
	} else {
		delete(w.open, k.to.hash)
	}
	return w.surplus[k.to.hash] != nil
}

// queues yields each of the link's queues of calls that have not been sent.
func (l *link) queues(yield func(*fifo.Queue[*call]) bool) {
	for _, surplus := range l.windows.surplus {
		if !yield(surplus) {
			return
		}
	}
	yield(&l.queue)
}
