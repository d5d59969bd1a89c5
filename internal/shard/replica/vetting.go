package replica

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

// A shard vets keysVettedAtOnce keys at a time, and remembers up to mostVettedKeys.
const (
	keysVettedAtOnce = 256
	mostVettedKeys   = 1 << 16
	gatherKeysFor    = outboxRelayRetry / 2
	// usedKeysAtOnce bounds those of a server for which every shard is asked for its commitments.
	usedKeysAtOnce = 4
)

// vetting lets a forced shard decide claims while its sweep goes on, which takes long, and after it if some history is lost.
// A claim is put off until every shard has been asked about its key.
type vetting struct {
	mu sync.Mutex
	// ended has how the last try for each key ended.
	ended    map[string]error
	underWay map[string]bool
	// waiting has those under way that no shard has been asked about yet.
	waiting []string
	due     syncx.Bell
	// used has those that some shard may have used. They may wait for the archive, and so must not hold up the others.
	used chan string
	// swept says that every commitment that can be read has had its turn, so lost digests need hold up no key.
	swept atomic.Bool
}

// newVetting returns nil if the shard knows all its keys.
func (r *Replica) newVetting() *vetting {
	if r.forcings() == 0 {
		return nil
	}
	reclaimed, _ := r.state.Reclaimed() // A failure has ended the store.
	if reclaimed == r.forcings() {
		return nil
	}
	v := emptyVetting()
	v.swept.Store(reclaimed == r.forcings()|shard.ReclaimedInPart)
	return v
}

func emptyVetting() *vetting {
	return &vetting{ended: map[string]error{}, underWay: map[string]bool{}, due: syncx.NewBell(), used: make(chan string, keysVettedAtOnce)}
}

// putOff refuses a command about keys that are not vetted, and begins to vet them. Its outbox relay tries again.
func (t *tenure) putOff(command []byte) (refused *pb.Result) {
	v := t.vetting.Load()
	if v == nil {
		return nil
	}
	decoded := new(pb.Command)
	_ = decoded.UnmarshalVTUnsafe(command) // The machine refuses what is malformed.
	keys := decoded.GetClaims().GetKeys()
	if key := decoded.GetDeliver().GetKey(); key != "" {
		keys = []string{key}
	}
	for _, key := range keys {
		if vetted, failure := v.vet(key); !vetted {
			why := refusal.New(refusal.Unavailable, "servers were abandoned, so every shard is first asked whether the key was used")
			if failure != nil {
				why.Reason += ": " + refusal.From(failure).Reason
			}
			refused = &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: why}
		}
	}
	return refused
}

func (v *vetting) vet(key string) (vetted bool, lastFailure error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	lastFailure, tried := v.ended[key]
	if vetted = tried && lastFailure == nil; vetted || v.underWay[key] || len(v.waiting) == keysVettedAtOnce {
		return vetted, lastFailure
	}
	key = strings.Clone(key)
	v.underWay[key], v.waiting = true, append(v.waiting, key)
	v.due.Ring()
	return false, lastFailure
}

// vetKeys asks about the keys that wait together, since each question goes to every shard.
func (r *Replica) vetKeys(ctx context.Context, t *tenure) {
	v := t.vetting.Load()
	if v == nil {
		return
	}
	var listers sync.WaitGroup
	defer listers.Wait()
	for range usedKeysAtOnce {
		listers.Go(func() { v.vetUsed(ctx, t.outboxRelay) })
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-v.due:
		}
		syncx.Sleep(ctx, gatherKeysFor)
		r.vetTurns.take(ctx, r.Clock, func() { v.vetWaiting(ctx, t.outboxRelay) })
	}
}

func (v *vetting) vetWaiting(ctx context.Context, c *outboxRelay) {
	ctx, cancel := context.WithTimeout(ctx, gapTime)
	defer cancel()
	v.mu.Lock()
	keys := v.waiting
	v.waiting = nil
	v.mu.Unlock()
	if len(keys) == 0 {
		return
	}
	used := c.usedAmong(ctx, keys, v.swept.Load())
	for _, key := range keys {
		if !slices.Contains(used, key) {
			v.end(key, nil)
			continue
		}
		select {
		case v.used <- key:
		default:
			v.end(key, errManyUsedKeys)
		}
	}
}

var errManyUsedKeys = refusal.New(refusal.Unavailable, "many used keys wait for that")

func (v *vetting) vetUsed(ctx context.Context, c *outboxRelay) {
	for {
		select {
		case <-ctx.Done():
			return
		case key := <-v.used:
			c.listTurns.take(ctx, c.Clock, func() {
				ctx, cancel := context.WithTimeout(ctx, gapTime)
				defer cancel()
				v.end(key, c.reclaimKey(ctx, key, v.swept.Load()))
			})
		}
	}
}

func (v *vetting) end(key string, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if delete(v.underWay, key); len(v.ended) == mostVettedKeys {
		clear(v.ended)
	}
	v.ended[key] = err
}

// usedAmong returns the chosen keys under which the site may have a commitment. That is all of them if a shard does not say, as version 5 does not.
func (c *outboxRelay) usedAmong(ctx context.Context, keys []string, swept bool) (used []string) {
	asked := new(pb.IdempotencyKeys)
	for _, key := range keys {
		asked.Keys = append(asked.Keys, subject.IdempotencyKey(c.Site, "", key))
	}
	var found []string
	for id := range uint32(len(c.claims)) {
		answer, err := c.askShard(ctx, id, &pb.Query{Near: true, PassesOverLost: swept, Query: &pb.Query_UsedKeys{UsedKeys: asked}})
		if err != nil || answer.GetUsedKeys() == nil {
			return keys
		}
		found = append(found, answer.GetUsedKeys().Keys...)
	}
	for i, key := range keys {
		if slices.Contains(found, asked.Keys[i]) {
			used = append(used, key)
		}
	}
	return used
}
