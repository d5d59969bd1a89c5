package history

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

const (
	// The scrub reads every segment within longestLap, however many there are, and sooner if leastScrubRate allows.
	longestLap     = 7 * 24 * time.Hour
	leastScrubRate = 2 << 20
	// A lap goes by the first byte of the hashes, and rests after each value.
	scrubRest = time.Second
)

// scrub finds the copies that have rotted. The folder stops counting such a copy, and repair fetches it again.
func (k *Keeper) scrub(ctx context.Context) {
	// The clock says where to start, so a server that often restarts still gets round.
	part := byte(time.Duration(k.Clock.Now().UnixNano()) % longestLap / (longestLap / (math.MaxUint8 + 1)))
	for ; syncx.Sleep(ctx, scrubRest); part++ {
		rate := max(leastScrubRate, float64(k.folder.Bytes())/longestLap.Seconds())
		for _, info := range k.folder.Matching(func(info segment.Info) bool { return info.Hash[0] == part }) {
			began := k.Clock.Uptime()
			if _, err := k.folder.Verified(ctx, info); err != nil && !errors.Is(err, segment.ErrNotHere) && k.folder.Has(info) {
				k.Log.Warn("could not check a segment", "segment", info.Name(), "error", err)
			}
			if !syncx.Sleep(ctx, began+time.Duration(float64(info.Bytes)/rate*float64(time.Second))-k.Clock.Uptime()) {
				return
			}
		}
	}
}
