package node_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestTimersThatKeepFallingDueAreKeptUpWithThoughSavesAreSlow(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const subjects, each, gap = 60, 400, 10 * time.Millisecond
	type rings struct {
		Count  int
		Latest time.Duration
	}
	k := tessel.Define[rings]("clock")
	rang := tessel.Event(k, "rang", func(r *rings, late time.Duration) { r.Count, r.Latest = r.Count+1, max(r.Latest, late) })
	ring := tessel.Command(k, "ring", func(d *tessel.Decision, _ rings, due time.Time) error {
		rang.Record(d, d.Now().Sub(due))
		return nil
	})
	wind := tessel.Command(k, "wind", func(d *tessel.Decision, _ rings, from time.Time) error {
		for n := range each {
			due := from.Add(time.Duration(n) * gap)
			ring.Schedule(d, fmt.Sprint(n), due, due)
		}
		return nil
	})
	look := tessel.CommandWithReply(k, "look", func(_ *tessel.Decision, r rings, _ int) (rings, error) { return r, nil })
	synctest.Test(t, func(t *testing.T) {
		var disks []*fault.SlowDisk
		site := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		site.Adjust = func(cfg *node.Config) {
			disk := fault.NewSlowDisk(cfg.Env.FS)
			cfg.Env.FS, cfg.Kinds, disks = disk, []kind.Hosted{k.Hosted()}, append(disks, disk)
		}
		c, from := site.Found().Client(), time.Now().Add(5*time.Second)
		for n := range subjects {
			_, _, err := wind.Send(t.Context(), c, fmt.Sprint("s/clock/", n), from)
			require.NoError(t, err)
		}
		time.Sleep(time.Until(from))
		for _, disk := range disks {
			disk.SetStall(10 * time.Millisecond)
			defer disk.SetStall(0)
		}
		time.Sleep(each * gap)
		// Once no more fall due, the rest are a backlog like any other. So all are asked at once.
		var all sync.WaitGroup
		for n := range subjects {
			all.Go(func() {
				seen, _, err := look.Send(t.Context(), c, fmt.Sprint("s/clock/", n), 0)
				assert.NoError(t, err)
				assert.Greater(t, seen.Count, each/2)
				assert.Less(t, seen.Latest, 1500*time.Millisecond)
			})
		}
		all.Wait()
	})
}

// The handlers are too slow for a slice to count as taken up, so timers fire at the least rate.
func TestTheShardsThatHaveABacklogShareTheSitesLeastRate(t *testing.T) {
	longtest.Only(t)
	const shards, timers = 12, 3600
	for _, busy := range []uint32{1, shards} {
		t.Run(fmt.Sprint(busy), func(t *testing.T) {
			t.Parallel()
			var rung atomic.Int64
			k := tessel.Define[struct{}]("clock")
			ring := tessel.Command(k, "ring", func(*tessel.Decision, struct{}, int) error {
				time.Sleep(50 * time.Millisecond)
				rung.Add(1)
				return nil
			})
			wind := tessel.Command(k, "wind", func(d *tessel.Decision, _ struct{}, due time.Time) error {
				ring.Schedule(d, "ring", due, 0)
				return nil
			})
			synctest.Test(t, func(t *testing.T) {
				site := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
				site.Adjust = func(cfg *node.Config) { cfg.Shards, cfg.Kinds = shards, []kind.Hosted{k.Hosted()} }
				c, due := site.Found().Client(), time.Now().Add(5*time.Second)
				var all sync.WaitGroup
				for n, left := 0, timers; left > 0; n++ {
					if id := fmt.Sprint("s/clock/", n); subject.Shard(id, shards) < busy {
						left--
						all.Go(func() {
							_, _, err := wind.Send(t.Context(), c, id, due)
							assert.NoError(t, err)
						})
					}
				}
				all.Wait()
				time.Sleep(time.Until(due) + time.Second)
				require.Less(t, rung.Load(), int64(timers*2/3), "callers go first")
				time.Sleep(2500 * time.Millisecond)
				require.EqualValues(t, timers, rung.Load(), "the backlog is late")
			})
		})
	}
}
