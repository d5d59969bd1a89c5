package store

import "sync"

// diskLock is a reader-writer lock that may be held while the disk is written. Unlike with sync.RWMutex,
// a wait for it lets simulated time pass, so that the write can end. Writers go first. The zero value is unlocked.
type diskLock struct {
	mu               sync.Mutex
	freed            sync.Cond
	readers, writers int
	written          bool
}

// await is called with mu held.
func (l *diskLock) await() {
	if l.freed.L == nil {
		l.freed.L = &l.mu
	}
	l.freed.Wait()
}

func (l *diskLock) RLock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.writers > 0 {
		l.await()
	}
	l.readers++
}

func (l *diskLock) RUnlock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.readers--
	if l.readers == 0 && l.writers > 0 {
		l.freed.Broadcast()
	}
}

func (l *diskLock) Lock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writers++
	for l.readers > 0 || l.written {
		l.await()
	}
	l.written = true
}

func (l *diskLock) Unlock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writers, l.written = l.writers-1, false
	l.freed.Broadcast()
}

func (l *diskLock) TryLock() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.readers > 0 || l.writers > 0 {
		return false
	}
	l.writers, l.written = 1, true
	return true
}
