package host_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host"
)

func TestAServerEncodesInALoadOnlyWhatAMarkHasBlamed(t *testing.T) {
	for _, c := range []struct{ warm, blamed bool }{{true, false}, {false, false}, {true, true}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				var marks, encoded, marked atomic.Int64
				a := s.start("a")
				b := s.standBy("b", scripted{encodes: func(count int) {
					if count == 3 {
						encoded.Add(1)
						marked.Add(marks.Load())
					}
				}}, new(replicas), func(config *host.Config) {
					config.MarkSuspect = func(uint32) func() {
						if c.blamed {
							return nil
						}
						marks.Add(1)
						return func() { marks.Add(-1) }
					}
				})
				a.note(other, 1)
				pass(100 * time.Millisecond)
				if !c.warm {
					s.setFollowing()
				}
				for range 3 {
					a.save(box, script{Note: "n"})
				}
				pass(100 * time.Millisecond)
				s.fence(a, true)
				b.requireEvents(t, box, 3)
				if c.blamed {
					require.EqualValues(t, 1, encoded.Load())
					return
				}
				require.Zero(t, encoded.Load())
				pass(2 * time.Second)
				require.Equal(t, []int64{1, 1}, []int64{encoded.Load(), marked.Load()}, "it is weighed later, under the subject's mark")
			})
		})
	}
}

func TestAnEncoderThatHangsAmongOthersIsBlamedAlone(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		var sound atomic.Int64
		a := s.start("a", running(scripted{encodes: func(count int) {
			switch count {
			case 2:
				sound.Add(1)
			case 3:
				time.Sleep(time.Minute)
			}
		}}))
		for i := range 9 {
			for range 2 {
				a.save(fmt.Sprint(box, i), script{Note: "n"})
			}
		}
		a.note(box+"4", 1)
		pass(35 * time.Second)
		stalled, weighed := a.Stalled(), sound.Load()
		a.requireEvents(t, box+"4", 3)
		pass(time.Minute)
		require.EqualValues(t, 8, weighed)
		require.EqualValues(t, 1, stalled.HungHandlers)
		require.Contains(t, stalled.HungHandlerExample, box+"4,")
	})
}

// second is scripted under another name.
type second struct{ scripted }

func (second) Name() string { return "k2" }

func alsoRunning(k scripted) func(*host.Config) {
	return func(c *host.Config) { c.Kinds = append(c.Kinds, kind.Hosted{Kind: second{k}}) }
}

func TestAKindThatIsCostlyToFollowPausesAlone(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		var cheap, costly atomic.Int64
		a := s.start("a", alsoRunning(scripted{}))
		s.standBy("b", scripted{applied: &cheap}, new(replicas), alsoRunning(scripted{applied: &costly, applyTakes: 8 * time.Millisecond}))
		for range 500 {
			a.save(box, script{Note: "n"})
			a.save("s/k2/box", script{Note: "n"})
			pass(10 * time.Millisecond)
		}
		pass(time.Second)
		require.EqualValues(t, 500, cheap.Load())
		require.Less(t, costly.Load(), int64(450))
	})
}

func TestLargeStandbysMakeWayForSmallOnes(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const small = 500
		a := s.start("a", alsoRunning(scripted{}))
		b := s.standBy("b", scripted{}, new(replicas), alsoRunning(scripted{padding: 50_000}), func(c *host.Config) { c.Memory.Bytes = 1 << 20 })
		for i := range 20 {
			a.note(fmt.Sprint("s/k2/", i), 1)
		}
		for i := range small {
			a.save(fmt.Sprint(box, i), script{Note: "n"})
		}
		pass(time.Second)
		require.Equal(t, "k2: b has too little cache_mib for its states", b.Stalled().ColdKindExample)
		s.fence(a, false)
		for i := range small {
			b.requireEvents(t, fmt.Sprint(box, i), 1)
		}
		require.EqualValues(t, small, b.Stats().WarmLoads)
		pass(80 * time.Second)
		require.Zero(t, b.Stalled().ColdKinds)
	})
}

func TestCostlyRebuildsTakeTurnsAndSmallOnesPassThem(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const large = 40
		a := s.start("a", alsoRunning(scripted{padding: 200_000}))
		for i := range large {
			a.save(fmt.Sprint("s/k2/", i), script{Note: "n", Pad: 300_000})
			pass(time.Millisecond)
		}
		a.note(box, 1)
		s.fence(a, false)
		var begun atomic.Int64
		b := s.start("b", func(c *host.Config) { c.Cores = func() (int, int) { return 4, 4 } }, alsoRunning(scripted{restores: func(int) bool {
			begun.Add(1)
			time.Sleep(20 * time.Millisecond)
			return true
		}}))
		for i := range large {
			b.begin(script{}.to(fmt.Sprint("s/k2/", i)))
		}
		pass(time.Millisecond)
		b.requireEvents(t, box, 1)
		atFirst := begun.Load()
		pass(time.Second)
		require.Equal(t, []int64{2, large}, []int64{atFirst, begun.Load()})
	})
}
