// Package threads keeps a quiet process on one thread, and gives a busy one all that it may use, and two spares while its cores are nearly full and its site is calm.
//
// Whenever a goroutine becomes ready, Go wakes a spare thread to look for work. A server that gets a
// few hundred events a second spends more on that than on the events. With GOMAXPROCS at 1 it would not, but
// then nothing could run to undo that while a handler computes. So a quiet process has two of Go's processors, and
// a lookout sleeps on one without giving it up. journal/the-quiet-server.md has the figures.
package threads

import (
	"cmp"
	"runtime"
	"sync/atomic"
	"time"
)

// hurryFor is longer than a failover takes.
const hurryFor = 2 * time.Second

var (
	// usual is what GOMAXPROCS was, while it is lowered or raised.
	usual atomic.Int64
	// hurried is 1 from a call of Hurry until Follow has seen it.
	hurried atomic.Uint32
)

// Most is how many cores the process has when it is busy. Size things by it, and not by GOMAXPROCS.
func Most() int {
	// It is set before GOMAXPROCS changes, and cleared after that is back.
	before := usual.Load()
	now := runtime.GOMAXPROCS(0)
	return cmp.Or(int(before), int(usual.Load()), now)
}

// Hurry says that urgent work is coming. The process takes all its threads now, and keeps them for hurryFor. It does not block.
func Hurry() {
	if hurried.Swap(1) == 0 {
		wakeLookout()
	}
}
