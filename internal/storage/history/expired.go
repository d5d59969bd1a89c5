package history

import (
	"cmp"
	"context"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard/replica"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// savedFloor is the floor in a replica's checkpoint.
type savedFloor struct {
	of    *replica.Replica
	floor uint64
}

// SavedFloor is the last entry whose files this server may delete, and no survivor on its disk will need.
func (k *Keeper) SavedFloor(shard uint32) uint64 {
	r := k.Replicas.Get(shard)
	k.mu.Lock()
	defer k.mu.Unlock()
	// A copy may have brought a lower one, after an abandonment.
	if saved := k.floors[shard]; r != nil && saved.of == r {
		return min(saved.floor, r.State().History().Floor())
	}
	return 0
}

// followFloors begins once a shard has a floor. It goes by the log alone, so a server with no setting deletes its copies too.
func (k *Keeper) followFloors(ctx context.Context) {
	for ok := true; ok; ok = syncx.Sleep(ctx, lookEvery) {
		for shard := range shards(k.Map()) {
			if r := k.Replicas.Get(shard); r != nil {
				k.followFloor(r)
			}
		}
	}
}

func (k *Keeper) followFloor(r *replica.Replica) {
	state, shard := r.State(), r.Shard()
	k.mu.Lock()
	saved := k.floors[shard]
	k.mu.Unlock()
	if floor := state.History().Floor(); floor == 0 || saved == (savedFloor{r, floor}) || state.Importing() {
		return
	}
	floor, err := state.SaveFloor()
	if err != nil {
		k.Log.Debug("could not save a shard's floor", "shard", shard, "error", err)
		return
	}
	k.mu.Lock()
	k.floors[shard] = savedFloor{r, floor}
	k.mu.Unlock()
	for _, info := range k.folder.Of(shard) {
		if k.expired(info) {
			k.remove(info)
		}
	}
	if err := k.folder.RemoveRemnants(segment.Info{Shard: shard, Through: floor}); err != nil {
		k.Log.Warn("could not delete what was left of an expired segment", "shard", shard, "error", err)
	}
}

func (k *Keeper) expired(info segment.Info) bool {
	return segment.List{}.WithFloor(k.SavedFloor(info.Shard)).Expired(info)
}

const firstSealParts = 16

// overdue reports whether a shard's entries have waited as long for a seal as they may. Only its leader acts on that.
func (k *Keeper) overdue(t *entryLog) bool {
	if k.SealWithin == 0 {
		return false
	}
	state, now := t.State(), k.Clock.Uptime()
	t.firstSeen = cmp.Or(t.firstSeen, now)
	if sealed := state.History().Through(0); sealed == state.Count() {
		t.unsealedSince = 0
	} else if t.unsealedSince == 0 || sealed != t.sealed {
		t.unsealedSince, t.sealed = now, sealed
	}
	wait := k.SealWithin
	if soon := wait / firstSealParts; t.unsealedSince-t.firstSeen < soon { // Nothing says how long those waited before this server started.
		wait = soon
	}
	return t.unsealedSince > 0 && now-t.unsealedSince >= wait && t.MaySeal()
}
