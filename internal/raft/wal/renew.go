package wal

// A trimmed record stays in its file until that is removed or written over, which on a quiet log may be never.
// Where old data must leave the disk, the owner begins a new generation of files now and then, and later trims the older one.

// Renew has the log go on in files that never held a record, and use no older file again. It also clears the copies.
// It returns where the last generation began, or 0 if that has yet to. Once the log is trimmed to there, no file has anything from before.
func (l *Log) Renew() (began Position) {
	l.renews, l.wipesLeft = true, slots
	ss := l.segments
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for i := len(ss.used) - 1; i >= 0 && ss.used[i].generation == ss.generation; i-- {
		began = ss.used[i].first
	}
	ss.generation++
	ss.tasks.Ring()
	return began
}

// nudge opens an empty batch if a renewal waits for one, since only a flush changes files or trims.
func (l *Log) nudge() {
	if l.renews && len(l.open.data) == 0 && (l.wipesLeft > 0 || l.segments.awaitBatch(l.open.trim)) {
		l.open.data = append(l.open.data, make([]byte, batchHeaderSize)...)
	}
}

func (ss *segments) awaitBatch(trim Position) bool {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	return ss.outdated(ss.used[len(ss.used)-1]) && ss.next != nil || ss.outdated(ss.used[0]) && ss.holding(trim) > max(ss.holding(ss.trimmed), 0)
}

func (ss *segments) outdated(s *segment) bool {
	return ss.generation > 1 && s.generation < ss.generation
}
