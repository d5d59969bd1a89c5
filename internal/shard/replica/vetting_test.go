package replica

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestAForcedShardAsksAboutNewKeysTogether(t *testing.T) {
	const shards, keys = 24, 200
	for name, c := range map[string]struct {
		old             bool
		batches, listed int32
	}{"of version 6": {false, shards, shards}, "beside version 5": {true, 1, keys * shards}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var batches, listed, atOnce atomic.Int32
				var crowded atomic.Bool
				ask := func(_ context.Context, _ uint32, q *pb.Query) (*pb.Answer, error) {
					defer atOnce.Add(-1)
					crowded.CompareAndSwap(false, atOnce.Add(1) > 2*shards)
					time.Sleep(time.Millisecond)
					if q.GetUsedKeys() == nil {
						listed.Add(1)
						return new(pb.Answer), nil
					}
					if batches.Add(1); c.old {
						return nil, refusal.New(refusal.Invalid, "the query is of an unknown kind")
					}
					used := slices.DeleteFunc(slices.Clone(q.GetUsedKeys().Keys), func(key string) bool { return key != subject.IdempotencyKey("yard", "", "7") })
					return &pb.Answer{Answer: &pb.Answer_UsedKeys{UsedKeys: &pb.IdempotencyKeys{Keys: used}}}, nil
				}
				r := &Replica{Config: &Config{Site: "yard", AskShard: ask, Clock: reachedClock{fault.NewFakeClock()}}, claims: make(claimBatches, shards), vetTurns: make(turns, 1), listTurns: make(turns, 2)}
				leader := &tenure{outboxRelay: &outboxRelay{Replica: r}}
				leader.vetting.Store(emptyVetting())
				go r.vetKeys(t.Context(), leader)

				claims := new(pb.Claims)
				for i := range keys {
					claims.Keys = append(claims.Keys, fmt.Sprint(i))
				}
				command := pb.Encode(&pb.Command{Command: &pb.Command_Claims{Claims: claims}})
				require.NotNil(t, leader.putOff(command))
				time.Sleep(outboxRelayRetry)
				require.Nil(t, leader.putOff(command), "they are vetted by the courier's next try")
				require.Equal(t, c.batches, batches.Load())
				require.Equal(t, c.listed, listed.Load())
				require.False(t, crowded.Load())
			})
		})
	}
}

type reachedClock struct{ env.Clock }

func (c reachedClock) Reached() time.Time { return c.Now() }

func TestUsedKeysThatWaitForTheArchiveHoldUpNoNewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ask := func(ctx context.Context, _ uint32, q *pb.Query) (*pb.Answer, error) {
			old := subject.IdempotencyKey("yard", "", "old")
			if q.GetUsedKeys() == nil || slices.Contains(q.GetUsedKeys().Keys, old) && !q.Near {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return &pb.Answer{Answer: &pb.Answer_UsedKeys{UsedKeys: &pb.IdempotencyKeys{Keys: []string{old}}}}, nil
		}
		r := &Replica{Config: &Config{Site: "yard", AskShard: ask, Clock: reachedClock{fault.NewFakeClock()}}, claims: make(claimBatches, 2), vetTurns: make(turns, 1), listTurns: make(turns, 1)}
		leader := &tenure{outboxRelay: &outboxRelay{Replica: r}}
		leader.vetting.Store(emptyVetting())
		go r.vetKeys(t.Context(), leader)
		for _, key := range []string{"old", "new"} {
			command := pb.Encode(&pb.Command{Command: &pb.Command_Claims{Claims: &pb.Claims{Keys: []string{key}}}})
			leader.putOff(command)
			time.Sleep(outboxRelayRetry)
			require.Equal(t, key == "new", leader.putOff(command) == nil, key)
		}
	})
}
