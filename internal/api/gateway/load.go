package gateway

import "sync/atomic"

// tally counts what is in flight. One core sees it begin and another sees it end,
// so the two are counted in different lines of the processor's cache.
type tally struct {
	began atomic.Int64
	// seen is a value that ended has had.
	seen  atomic.Int64
	_     [48]byte
	ended atomic.Int64
	_     [56]byte
}

func (t *tally) open() int64 {
	ended := t.ended.Load()
	return t.began.Load() - ended
}

// add counts more, unless that would pass a limit.
func (t *tally) add(amount, limit int64) bool {
	began := t.began.Add(amount)
	if began-t.seen.Load() <= limit {
		return true
	}
	if ended := t.ended.Load(); began-ended <= limit {
		t.seen.Store(ended)
		return true
	}
	t.began.Add(-amount)
	return false
}

// load counts requests in flight, and their bytes.
type load struct{ requests, bytes tally }

// add counts one more request, unless that would pass a limit.
func (l *load) add(size, requestLimit, byteLimit int64) bool {
	if !l.requests.add(1, requestLimit) {
		return false
	}
	fits := l.bytes.add(size, byteLimit)
	if !fits {
		l.requests.began.Add(-1)
	}
	return fits
}

func (l *load) remove(size int64) { l.removeMany(1, size) }

func (l *load) removeMany(requests, bytes int64) {
	l.requests.ended.Add(requests)
	l.bytes.ended.Add(bytes)
}
