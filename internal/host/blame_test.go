package host_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host"
)

// watchedCodec tells of each state that it encodes or decodes.
func watchedCodec(runs func()) scripted {
	return scripted{encodes: func(int) { runs() }, restores: func(int) bool { runs(); return true }}
}

func TestAfterADeathAmongStandbysEachIsNamed(t *testing.T) {
	for deaths := range byte(2) {
		t.Run(fmt.Sprint(deaths), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				var marks, runs, named atomic.Int64
				a := s.start("a")
				a.note(box, 300)
				s.standBy("b", watchedCodec(func() { runs.Add(1); named.Add(marks.Load()) }), &replicas{left: deaths}, func(c *host.Config) {
					c.MarkSuspect = func(uint32) func() {
						marks.Add(1)
						return func() { marks.Add(-1) }
					}
				})
				a.note(box, 1)
				a.note(box, 1)
				pass(2 * time.Second)
				require.GreaterOrEqual(t, runs.Load(), int64(3), "it is decoded, measured and weighed")
				require.Equal(t, int64(deaths)*runs.Load(), named.Swap(0))

				pass(time.Minute)
				a.note(box, 1)
				pass(2 * time.Second)
				require.Zero(t, named.Load(), "an old host spares itself that")
			})
		})
	}
}

func TestABlamedStateRunsOnlyOnASavedTrial(t *testing.T) {
	for _, before := range []string{"its standby is restored", "it is weighed", "it is loaded"} {
		t.Run("blamed before "+before, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				var blamed atomic.Bool
				var tried, untried atomic.Int64
				blamed.Store(before == "its standby is restored")
				disk := vfs.NewMem()
				a := s.stash(disk)
				b := s.standBy("b", watchedCodec(func() {
					if len(s.shard.Peek(&pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: box}}}).GetImage().Trials) > 0 {
						tried.Add(1)
					} else if blamed.Load() {
						untried.Add(1)
					}
				}), new(replicas), stashingOn(disk, "code"), func(c *host.Config) { c.DiedIn = func(uint32) bool { return blamed.Load() } })
				a.save(box, script{Note: "n"})
				pass(100 * time.Millisecond)
				if blamed.Store(true); before == "it is weighed" {
					pass(2 * time.Second)
				}
				s.fence(a, true)
				b.requireEvents(t, box, 6)
				require.Equal(t, []int64{1, 0}, []int64{tried.Load(), untried.Load()})
			})
		})
	}
}
