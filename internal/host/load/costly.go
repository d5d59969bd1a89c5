package load

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Rebuilds that compute for long would fill the cores' queues, and each of Raft's rounds and each small subject would wait
// behind them all. So they take turns on half of the cores.

const (
	// A rebuild is costly from costlyBytes of state on. Each entry to apply counts as replayedEntryBytes.
	costlyBytes, replayedEntryBytes = 128 << 10, 128
	// One that lasts may be waiting, not computing. It gives up its turn at the first costlyLook that finds cores free, or after longestCostlyTurn.
	costlyLook, longestCostlyTurn = 50 * time.Millisecond, 500 * time.Millisecond
)

func (l *Load) costly() bool {
	snapshot := l.Image.Snapshot
	bytes := uint64(len(snapshot.GetData())) + replayedEntryBytes*(l.Image.Position-max(l.Image.After, snapshot.GetPosition()))
	if l.Image.Position > 0 && l.Image.After == 0 && snapshot == nil {
		bytes += uint64(l.Kind.Size.Bytes())
	}
	return bytes >= costlyBytes
}

// awaitCostlyTurn returns what ends the turn. A closed host gives turns to all.
func (h *Loader) awaitCostlyTurn() (end func()) {
	select {
	case h.costlyTurns <- struct{}{}:
	case <-h.Ctx.Done():
		return func() {}
	}
	turn, end := context.WithTimeout(h.Ctx, longestCostlyTurn)
	go func() {
		for syncx.Sleep(turn, costlyLook) {
			if _, waiting := h.Cores.Read(); waiting == 0 {
				break
			}
		}
		<-h.costlyTurns
	}()
	return end
}
