package tessel_test

import (
	"fmt"
	"testing"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

type (
	berth struct {
		Vessel string
		Moves  int
	}
	stack struct {
		Boxes []string
		Moves int
	}
	block struct {
		Slots map[string]int
		Moves int
	}
)

// benchmarkStep decides and applies, and takes a snapshot as often as a host may.
func benchmarkStep[S any](b *testing.B, fill, move func(*S)) {
	k := tessel.Define[S]("k")
	moved := tessel.Event(k, "moved", func(s *S, e berth) {
		if move(s); e.Moves == 1 {
			fill(s)
		}
	})
	tessel.Command(k, "move", func(d *tessel.Decision, _ S, c berth) error {
		moved.Record(d, c)
		return nil
	})
	state, in := k.Hosted().Kind.New(), &kind.Input{Subject: "a/k/x", Command: "move", Data: []byte(`{"Vessel":"v","Moves":1}`)}
	b.ReportAllocs()
	for i := 1; b.Loop(); i++ {
		var out kind.Output
		if state.Decide(in, &out) != nil || state.Apply(1, out.Events[0]) != nil {
			b.Fatal("the step failed")
		}
		if i == 1 {
			in.Data = []byte(`{"Vessel":"v","Moves":2}`)
		} else if i%256 == 0 {
			_, _, _ = state.Snapshot()
		}
	}
}

func BenchmarkAStepOfATypedKind(b *testing.B) {
	b.Run("flat", func(b *testing.B) { benchmarkStep(b, func(*berth) {}, func(s *berth) { s.Moves++ }) })
	b.Run("slice=20", func(b *testing.B) {
		benchmarkStep(b, func(s *stack) { s.Boxes = make([]string, 20) }, func(s *stack) { s.Moves++ })
	})
	for _, size := range []int{4, 16, 60, 1000} {
		b.Run(fmt.Sprint("map=", size), func(b *testing.B) {
			benchmarkStep(b, func(s *block) {
				s.Slots = map[string]int{}
				for i := range size {
					s.Slots[fmt.Sprint("slot-", i)] = i
				}
			}, func(s *block) { s.Moves++ })
		})
	}
}
