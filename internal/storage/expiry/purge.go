package expiry

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// firstPurge is soon enough for a server that restarts daily, and late enough for one that keeps crashing.
const firstPurge = time.Hour

// keepPurging takes what is no longer in use out of this server's other files, once in each part of the period.
// That loses nothing, so it needs no confirmation. A server that is short of room waits, since a merge needs some.
func (k *Keeper) keepPurging(ctx context.Context) {
	every := k.Period / slackParts
	for pause := min(every, firstPurge); syncx.Sleep(ctx, pause); pause = every {
		if k.Map().Active() < version.Expires || k.Full() {
			continue
		}
		k.PurgeLog()
		k.PurgeStandbys(k.Clock.Now().Add(-every))
		for id := range uint32(k.Shards) {
			if r := k.Replicas.Get(id); r != nil {
				k.giveWay(ctx)
				if err := r.State().Purge(ctx); err != nil {
					k.Log.Debug("could not purge a shard's files", "shard", id, "error", err)
				}
			}
		}
	}
}
