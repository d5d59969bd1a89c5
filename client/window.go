package client

import (
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

// A server reads a busy stream no faster than it answers it. If one slow subject filled the stream's
// room there, every request behind would go at that subject's pace. So its surplus waits in the client.
// A subject that is only busy is answered as soon as any other, and earns a window as wide as it needs.

// subjectWindow is how many attempts a link must have under way before it counts them by subject, and how many its subjects with backlogs then share.
const subjectWindow = 1024

// leastWindow is what any subject may have. One that has as many has a backlog.
const leastWindow = 8

const (
	// A subject's window widens while its attempts take under ownQueueTicks and ownQueueShare longer than others.
	// Those that waited for room go just after a round of their shard, and so wait for longer than most.
	ownQueueTicks, ownQueueShare = 0.5, 0.5
	// mostLost is what one slow answer costs a window, so that one slow round does not close it.
	mostLost = 0.25
	// usualTicks follows about so many attempts, and fades over so many of backlogs.
	usualAttempts, fadeAttempts = 64, 1024
)

// window is one subject's.
type window struct {
	open int32
	// earned is room beyond its share.
	earned float32
}

// windows shares a busy link among subjects.
type windows struct {
	of       map[subject.Hash]window
	backlogs int
	// usualTicks is how long the attempts of subjects with no backlog take.
	usualTicks float32
	// surplus holds the calls of subjects that had no room. Like those in the link's queue, they have not been sent.
	surplus map[subject.Hash]*fifo.Queue[*call]
}

func newWindows() windows {
	return windows{of: map[subject.Hash]window{}, surplus: map[subject.Hash]*fifo.Queue[*call]{}}
}

func (w *windows) hasRoom(to subject.Hash) bool {
	own := w.of[to]
	return int(own.open) < min(max(subjectWindow/max(w.backlogs, 1), leastWindow)+int(own.earned), subjectWindow)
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
		own := w.of[k.to.hash]
		if own.open++; own.open == leastWindow {
			w.backlogs++
		}
		w.of[k.to.hash] = own
	}
}

// discount notes an attempt that ends after some ticks, and reports whether a call was waiting for that.
func (w *windows) discount(k *call, ticks int) bool {
	if !k.counted {
		return false
	}
	k.counted = false
	own, waits := w.of[k.to.hash], w.surplus[k.to.hash] != nil
	if sooner := w.usualTicks - float32(ticks); own.open < leastWindow {
		w.usualTicks -= sooner / usualAttempts
	} else {
		w.usualTicks -= w.usualTicks / fadeAttempts
		if own.earned += min(max(sooner+ownQueueTicks+ownQueueShare*w.usualTicks, -mostLost), 1); !waits {
			own.earned = min(own.earned, float32(own.open))
		}
		own.earned = min(max(own.earned, 0), subjectWindow)
	}
	if own.open--; own.open == leastWindow-1 {
		w.backlogs--
	}
	// A server often answers all of a subject's attempts at once, and that must not undo what they earned.
	if own.open > 0 || waits {
		w.of[k.to.hash] = own
	} else {
		delete(w.of, k.to.hash)
	}
	return waits
}

// endSurplus forgets a subject's queue, which is empty.
func (w *windows) endSurplus(to subject.Hash) {
	if delete(w.surplus, to); w.of[to].open == 0 {
		delete(w.of, to)
	}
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
