package executor

import (
	"sync"
	"time"
)

// workersRest is the longest that a goroutine waits for another task.
const workersRest = time.Second

// workers keeps the goroutines that have made calls for a while. A new one must first grow its stack to a call's depth, by copying it.
type workers struct {
	start func(func())

	mu sync.Mutex
	// resting has the newest last. While dismissing is set, a timer will end them all.
	resting            []chan func()
	dismissing, closed bool
}

// run starts a task at once.
func (w *workers) run(task func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := len(w.resting) - 1; last >= 0 {
		w.resting[last] <- task
		w.resting = w.resting[:last]
		return
	}
	w.start(func() {
		next := make(chan func(), 1)
		for task := task; task != nil; task = w.rest(next) {
			task()
		}
	})
}

// rest returns nil if the goroutine is to end.
func (w *workers) rest(next chan func()) func() {
	w.mu.Lock()
	if w.closed {
		w.mu.Unlock()
		return nil
	}
	if w.resting = append(w.resting, next); !w.dismissing {
		w.dismissing = true
		time.AfterFunc(workersRest, func() { w.dismiss(false) })
	}
	w.mu.Unlock()
	return <-next
}

func (w *workers) dismiss(forGood bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, next := range w.resting {
		close(next)
	}
	w.resting, w.dismissing, w.closed = nil, false, w.closed || forGood
}
