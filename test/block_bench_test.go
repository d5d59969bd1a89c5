package test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

// These time what BenchmarkVehicles leaves out of a typed kind: commitments, and large states.

// A large block has blockSlots reports, which is about 250 KB.
const largeBlocks, blockSlots = 200, 300

type block struct {
	Slots          map[int]report
	Placed, Lifted int
}

type liftOrder struct {
	Key    string
	Report report
}

var (
	blocks = tessel.Define[block]("block")
	placed = tessel.Event(blocks, "placed", func(b *block, r report) {
		if b.Slots == nil {
			b.Slots = map[int]report{}
		}
		b.Slots[b.Placed%blockSlots] = r
		b.Placed++
	})
	placeBox = tessel.Command(blocks, "place", func(d *tessel.Decision, _ block, r report) error {
		placed.Record(d, r)
		return nil
	})
	boxLifted = tessel.Event(blocks, "lifted", func(b *block, _ tessel.None) { b.Lifted++ })
	liftBox   = tessel.Action(blocks, "lift", func(d *tessel.Decision, _ block, _ tessel.Outcome[report]) { boxLifted.Record(d, tessel.None{}) })
	orderLift = tessel.Command(blocks, "order", func(d *tessel.Decision, _ block, o liftOrder) error {
		if o.Key == "" {
			liftBox.Owe(d, o.Report)
		} else {
			liftBox.Owe(d, o.Report, tessel.Key(o.Key))
		}
		return nil
	})
	countWork = tessel.CommandWithReply(blocks, "count", func(_ *tessel.Decision, b block, _ tessel.None) (int, error) { return b.Placed + b.Lifted, nil })
)

func boundBlocks() tessel.Hostable {
	bound, err := blocks.Bind(liftBox.With(tessel.Performer[report]{Do: func(context.Context, tessel.Call[report]) ([]byte, error) { return nil, nil }}))
	if err != nil {
		panic(err)
	}
	return bound
}

func blockNumber(n int) string { return blocks.Subject(devcluster.Site, fmt.Sprint(n)) }

func (s *site) workOfBlocks(count int) int {
	var total atomic.Int64
	s.spread(count, 512, func(n int) error {
		work, _, err := countWork.Send(s.t.Context(), s.client, blockNumber(n), tessel.None{})
		total.Add(int64(work))
		return err
	})
	return int(total.Load())
}

func BenchmarkBlocks(b *testing.B) {
	for _, host := range []string{"servers", "workers"} {
		for name, run := range map[string]func(*testing.B, *site){"commitments": liftsOf(false), "keys": liftsOf(true), "large-states": placeInLargeBlocks} {
			b.Run(host+"/"+name, func(b *testing.B) {
				if b.N == 1 {
					return // The first call only sizes the run.
				}
				if host == "servers" {
					b.Setenv(serversHostPads, "yes")
				}
				s := startSite(b)
				if host == "workers" {
					s.others = append(s.others, s.startWorker("w1"), s.startWorker("w2"))
				}
				s.fill(warm, warm)
				run(b, s)
			})
		}
	}
}

func liftsOf(keyed bool) func(*testing.B, *site) {
	return func(b *testing.B, s *site) {
		require.Zero(b, s.workOfBlocks(fleetSize))
		s.measure(b, 2048, func(n int) error {
			order := liftOrder{Report: newReport(n)}
			if keyed {
				order.Key = fmt.Sprint("move-", n)
			}
			_, receipt, err := orderLift.Send(b.Context(), s.client, someVehicle("block"), order, tessel.AwaitSettlement(time.Minute))
			if err == nil && receipt.Settlements[0].State != tesselv1.CommitmentState_FULFILLED {
				err = fmt.Errorf("a lift ended as %v", receipt.Settlements[0])
			}
			return err
		})
		require.Equal(b, b.N, s.workOfBlocks(fleetSize))
	}
}

func placeInLargeBlocks(b *testing.B, s *site) {
	place := func(block, n int) error {
		_, _, err := placeBox.Send(b.Context(), s.client, blockNumber(block), newReport(n))
		return err
	}
	s.spread(largeBlocks*blockSlots, 2048, func(n int) error { return place(n%largeBlocks, n) })
	s.measure(b, 2048, func(n int) error { return place(int(largeBlocks*math.Pow(rand.Float64(), 1.5)), n) })
	require.Equal(b, largeBlocks*blockSlots+b.N, s.workOfBlocks(largeBlocks))
}
