package reach

import (
	"context"
	"sync"
	"time"
)

// Asking knows the requests that their callers may still send again or look up. A site remembers a request id for longer
// than any caller does that. One whose history expires within seconds has to be told how long that is. A nil one notes nothing.
type Asking struct{ open sync.Map }

// Begin notes a request until end is called, or ctx ends.
func (a *Asking) Begin(ctx context.Context) (end func()) {
	if a == nil {
		return func() {}
	}
	began := new(time.Now())
	a.open.Store(began, ctx)
	return func() { a.open.Delete(began) }
}

// Longest is the age of the oldest.
func (a *Asking) Longest() (longest time.Duration) {
	for began, ctx := range a.open.Range {
		if ctx.(context.Context).Err() == nil {
			longest = max(longest, time.Since(*began.(*time.Time)))
		}
	}
	return longest
}
