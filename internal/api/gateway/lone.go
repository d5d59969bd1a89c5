package gateway

import "sync/atomic"

// A caller with up to lightRequests in flight is not what fills a server, which therefore spares up to sparedRequests of theirs when it refuses the rest.
const lightRequests, sparedRequests = 8, 32

// loneCallers counts each caller's requests that came alone. Callers whose digests collide are counted as one.
type loneCallers struct {
	inFlight [1024]atomic.Int32
	spared   atomic.Int32
}

// of skips the digest's lowest bit, which is always set.
func (l *loneCallers) of(from *caller) *atomic.Int32 {
	return &l.inFlight[from.digest>>1%uint64(len(l.inFlight))]
}

func (l *loneCallers) enter(from *caller) { l.of(from).Add(1) }

// spare reports whether a request that has entered may start on a server that has too much work.
func (l *loneCallers) spare(from *caller) bool {
	if l.of(from).Load() > lightRequests {
		return false
	}
	if from.spared = l.spared.Add(1) <= sparedRequests; !from.spared {
		l.spared.Add(-1)
	}
	return from.spared
}

func (l *loneCallers) leave(from *caller) {
	if l.of(from).Add(-1); from.spared {
		l.spared.Add(-1)
	}
}
