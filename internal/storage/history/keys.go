package history

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/shard/replica"
	"github.com/tessel-freight/tessel/internal/storage/store"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// A shard's leader cuts a generation of keys. Each replica makes its files from its own rows, and the leader asks them for
// those by hash. Digests are merged in the same way. So the log names only files that a majority have made alike, and have flushed.

// The leader waits for every replica, since any may be the last to survive. A majority will do once another is
// silent or this late, and for a seal only when so many generations' rows have gathered meanwhile. A recent copy is no part of a seal's majority.
const (
	replicaPatience    = 5 * time.Second
	patientGenerations = 4
	recompareAfter     = 15 * time.Second
)

// Each generation costs four files, a write-back and a filter for every claim to try. So a shard that fills one
// within cutEvery of its last cut lets it grow, up to busyGenerations times the size.
const (
	cutEvery        = 5 * time.Second
	busyGenerations = 3
)

// keyWork is what sealing keys remembers of one replica.
type keyWork struct {
	*replica.Replica
	shard       uint32
	cut, merged offer
	// bareAt is one more than the checkpoint at which the shard was last seen to have no keys.
	bareAt uint64
	// filtered is how the shard stood when its filters were last loaded.
	filtered                    standing
	notBefore, compareNotBefore time.Duration
	cutNotBefore                time.Duration
}

// offer is files that this server has made, and that the log may come to name.
type offer struct {
	files  []segment.Info
	madeAt time.Duration
	// late says that a replica which is heard has lacked them for too long.
	late bool
	// They were made from this cut, or from these files.
	keys store.CutKeys
	from []segment.Info
}

func (k *Keeper) sealKeys(ctx context.Context) {
	all := map[uint32]*keyWork{}
	for busy := false; busy && ctx.Err() == nil || syncx.Sleep(ctx, lookEvery); {
		busy = false
		for id := range shards(k.Map()) {
			r := k.Replicas.Get(id)
			if r == nil {
				delete(all, id)
				continue
			}
			if all[id] == nil || all[id].Replica != r {
				all[id] = &keyWork{Replica: r, shard: id}
			}
			busy = k.tendKeys(ctx, all[id]) || busy
		}
	}
}

// tendKeys takes a step if one is due, and reports whether it did.
func (k *Keeper) tendKeys(ctx context.Context, w *keyWork) bool {
	defer k.loadFilters(w)
	if k.Clock.Uptime() < w.notBefore || k.Full() {
		return false
	}
	sealer, leads := w.KeySealer()
	step, err := k.nextKeyStep(ctx, w, leads)
	if err != nil && ctx.Err() == nil && !errors.Is(err, store.ErrClosed) && !errors.Is(err, store.ErrNoCut) {
		k.Log.Warn("could not seal keys", "shard", w.shard, "error", err)
		w.notBefore = k.Clock.Uptime() + retryAfter
	}
	if err != nil || step == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, sealTime)
	defer cancel()
	return sealer.Take(ctx, step)
}

func (k *Keeper) loadFilters(w *keyWork) {
	state := w.State()
	if now := (standing{durable: state.Durable(), losses: k.folder.Losses(), segments: len(state.Segments()), held: k.folder.Count(w.shard)}); now != w.filtered {
		w.filtered = now
		state.LoadKeyFilters()
	}
}

func (k *Keeper) nextKeyStep(ctx context.Context, w *keyWork, leads bool) (*pb.KeyStep, error) {
	g, most, now := w.State().KeyGenerations(), k.Store.GenerationRows(), k.Clock.Uptime()
	if err := cmp.Or(k.offerCut(ctx, w, g), k.offerMerged(ctx, w)); err != nil || !leads {
		return nil, err
	}
	switch {
	case k.maySeal(ctx, w, g.Rows >= patientGenerations*most):
		return w.cut.keys.Seal(), nil
	case k.enoughHave(ctx, w, &w.merged, func(string) bool { return true }):
		return &pb.KeyStep{Step: &pb.KeyStep_Merged{Merged: store.Seal(w.merged.files[0])}}, nil
	case g.Open == 0 && w.hasKeys(), !g.AwaitsSeal() && (g.Rows >= most && now >= w.cutNotBefore || g.Rows >= busyGenerations*most):
		if g.Open > 0 && !g.Sheds() {
			w.cutNotBefore = now + cutEvery
		}
		return &pb.KeyStep{Step: &pb.KeyStep_Cut{Cut: &pb.KeyCut{Generation: g.Open, Id: rand.Uint64()}}}, nil
	case g.Rows < most && g.Sheds():
		return &pb.KeyStep{Step: &pb.KeyStep_Shed{Shed: true}}, k.sealing.pay(ctx, segment.PauseBytes)
	}
	return nil, nil
}

// hasKeys looks once for each checkpoint. A grant spares that wait, in which a busy shard would gather many rows to shed.
func (w *keyWork) hasKeys() bool {
	if w.HasGranted() {
		return true
	}
	at := w.State().Durable() + 1
	if at == w.bareAt {
		return false
	}
	has, _ := w.State().HasUncutKeys() // A failure has ended the store.
	if !has {
		w.bareAt = at
	}
	return has
}

func (k *Keeper) pacer(ctx context.Context) func(bytes int) error {
	return func(bytes int) error { return k.sealing.pay(ctx, bytes) }
}

func (k *Keeper) offerCut(ctx context.Context, w *keyWork, g shard.KeyGenerations) error {
	if !g.AwaitsSeal() || w.cut.keys.CutID != g.CutID || slices.ContainsFunc(w.cut.files, k.lacks) {
		w.cut = offer{}
	}
	if !g.AwaitsSeal() || w.cut.files != nil {
		return nil
	}
	buffer := k.buffers.get()
	defer k.buffers.put(buffer)
	cut, err := w.State().BuildKeys(buffer, k.pacer(ctx), k.folder.Keep)
	if err != nil {
		return err
	}
	w.State().ExpectDigests(cut.Digests...)
	w.cut = offer{files: slices.Concat(cut.Rows, cut.Digests), madeAt: k.Clock.Uptime(), keys: cut}
	return nil
}

func (k *Keeper) offerMerged(ctx context.Context, w *keyWork) error {
	next, from := w.State().History().Unmerged()
	if !slices.Equal(from, w.merged.from) || slices.ContainsFunc(w.merged.files, func(made segment.Info) bool { return made.After != next.After || k.lacks(made) }) {
		w.merged = offer{}
	}
	if from == nil || w.merged.files != nil || slices.ContainsFunc(from, k.lacks) {
		return nil
	}
	file, err := k.Store.MergeDigests(next, from, k.pacer(ctx))
	if err != nil {
		return err
	}
	w.merged = offer{files: []segment.Info{file.Info}, madeAt: k.Clock.Uptime(), from: from}
	if err := k.folder.Keep(file); err != nil {
		return err
	}
	w.State().ExpectDigests(file.Info)
	return nil
}

// enoughHave asks the shard's other replicas for an offer's files. Short of them all, it needs a majority of those that count.
func (k *Keeper) enoughHave(ctx context.Context, w *keyWork, o *offer, counts func(server string) bool) bool {
	if o.files == nil {
		return false
	}
	voters, lacking, counted := w.Raft().Status().Voters, 0, 0
	for _, id := range voters {
		name := k.Map().Server(uint64(id)).GetName()
		switch _, heard := k.Roster.View().Heard[name]; {
		case name == k.Roster.Name() || heard && k.serverHas(ctx, name, o.files):
			if counts(name) {
				counted++
			}
		case heard && k.Clock.Uptime()-o.madeAt < replicaPatience:
			return false
		default:
			lacking, o.late = lacking+1, o.late || heard
		}
	}
	return lacking == 0 || 2*counted > len(voters)
}

// maySeal also has a cut compared if a replica is late with it, since that may have made other files. The seal would leave nothing to compare.
func (k *Keeper) maySeal(ctx context.Context, w *keyWork, overdue bool) bool {
	enough := k.enoughHave(ctx, w, &w.cut, func(server string) bool { return overdue && k.Independent(w.shard, server) })
	if now := k.Clock.Uptime(); !enough && w.cut.late && now >= w.compareNotBefore {
		w.cut.late, w.compareNotBefore = false, now+recompareAfter
		w.CompareKeys()
	}
	return enough
}

func (k *Keeper) serverHas(ctx context.Context, name string, files []segment.Info) bool {
	return !slices.ContainsFunc(files, func(info segment.Info) bool {
		ctx, cancel := context.WithTimeout(ctx, lookEvery)
		defer cancel()
		return k.probe(ctx, name, info) != nil
	})
}
