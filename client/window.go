package client

import (
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

// A server reads a busy stream no faster than it answers it. If one slow subject filled the stream's
// room there, every request behind would go at that subject's pace. So its surplus waits in the client.

// subjectWindow is how many attempts a link must have under way before it counts them by subject, and how many its subjects with backlogs then share.
const subjectWindow = 1024

// leastWindow is what any subject may have. One that has as many has a backlog.
const leastWindow = 8

// windows shares a busy link among subjects.
type windows struct {
	open     map[subject.Hash]int
	backlogs int
	// surplus holds the calls of subjects that had no room. Like those in the link's queue, they have not been sent.
	surplus map[subject.Hash]*fifo.Queue[*call]
}

func newWindows() windows {
	return windows{open: map[subject.Hash]int{}, surplus: map[subject.Hash]*fifo.Queue[*call]{}}
}

func (w *windows) hasRoom(to subject.Hash) bool {
	return w.open[to] < max(subjectWindow/max(w.backlogs, 1), leastWindow)
}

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
		if w.open[k.to.hash]++; w.open[k.to.hash] == leastWindow {
			w.backlogs++
		}
	}
}

// discount notes an attempt that ends, and reports whether a call was waiting for that.
func (w *windows) discount(k *call) bool {
	if !k.counted {
		return false
	}
	k.counted = false
	left := w.open[k.to.hash] - 1
	if left == leastWindow-1 {
		w.backlogs--
	}
	if left > 0 {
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
