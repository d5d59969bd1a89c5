package replica

import (
	"context"
	"strings"
	"sync"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A shard vets keysVettedAtOnce keys at a time, and remembers up to mostVettedKeys.
const (
	keysVettedAtOnce = 256
	mostVettedKeys   = 1 << 16
)

// vetting lets a forced shard decide claims while its sweep goes on, which takes long, and cannot end if some history is lost.
// A claim is put off until every shard has been asked about its key.
type vetting struct {
	mu sync.Mutex
	// ended has how the last try for each key ended.
	ended    map[string]error
	underWay map[string]bool
}

// newVetting returns nil if the shard knows all its keys.
func (r *Replica) newVetting() *vetting {
	if r.forcings() == 0 {
		return nil
	}
	if reclaimed, err := r.state.Reclaimed(); err == nil && reclaimed == r.forcings() {
		return nil
	}
	return &vetting{ended: map[string]error{}, underWay: map[string]bool{}}
}

// putOff refuses a command about keys that are not vetted, and begins to vet them. Its courier tries again.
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
		if vetted, failure := v.vet(t.courier, key); !vetted {
			why := refusal.New(refusal.Unavailable, "servers were abandoned, so every shard is first asked whether the key was used")
			if failure != nil {
				why.Reason += ": " + refusal.From(failure).Reason
			}
			refused = &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: why}
		}
	}
	return refused
}

func (v *vetting) vet(c *courier, key string) (vetted bool, lastFailure error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	lastFailure, tried := v.ended[key]
	if vetted = tried && lastFailure == nil; vetted || v.underWay[key] || len(v.underWay) == keysVettedAtOnce {
		return vetted, lastFailure
	}
	key = strings.Clone(key)
	v.underWay[key] = true
	c.tasks.Go(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, gapTime)
		defer cancel()
		err := c.reclaimKey(ctx, key)
		v.mu.Lock()
		defer v.mu.Unlock()
		if delete(v.underWay, key); len(v.ended) == mostVettedKeys {
			clear(v.ended)
		}
		v.ended[key] = err
	})
	return false, lastFailure
}
