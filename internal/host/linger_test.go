package host_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host"
)

// fuse stands for code that ends its process some time after it is entered.
type fuse struct {
	length      time.Duration
	blown, dead chan struct{}
}

func (f fuse) burn() {
	select {
	case <-time.After(f.length):
	case <-f.dead:
		return
	}
	select {
	case f.blown <- struct{}{}:
		<-f.dead
	case <-f.dead:
	}
}

// deathsWithin starts another host whenever a fuse blows, and leaves the last one running.
func (s *site) deathsWithin(span, length time.Duration, arm func(*host.Config, fuse), afterStart func(n *node, deaths int)) (deaths int, _ *node) {
	for end := time.After(span); ; deaths++ {
		f := fuse{length, make(chan struct{}), make(chan struct{})}
		n := s.start("doomed", func(c *host.Config) { arm(c, f) })
		afterStart(n, deaths)
		select {
		case <-f.blown:
			s.crash(n)
			close(f.dead)
		case <-end:
			close(f.dead)
			return deaths, n
		}
	}
}

// fused is a kind that burns its fuse in one sort of code.
type fused struct {
	kind.Kind
	fuse
	in string
}

type fusedState struct {
	kind.State
	fused
}

func (k fused) New() kind.State { return fusedState{k.Kind.New(), k} }

func (k fused) Restore(version uint32, data []byte) (kind.State, error) {
	state, err := k.Kind.Restore(version, data)
	return fusedState{state, k}, err
}

func (s fusedState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	if s.in == "a timer" && in.Timer != "" || s.in == "an outcome" && in.Settled != nil {
		s.burn()
	}
	return s.State.Decide(in, out)
}

func (s fusedState) Apply(position uint64, event *tesselv1.Event) error {
	if s.in == "a replay" {
		s.burn()
	}
	return s.State.Apply(position, event)
}

func (s fusedState) Snapshot() (uint32, []byte, error) {
	if s.in == "the encoder" {
		s.burn()
	}
	return s.State.Snapshot()
}

func TestCodeThatKillsItsHostAfterItHungIsBlamed(t *testing.T) {
	for _, in := range []string{"a timer", "an outcome", "a replay", "the encoder"} {
		t.Run(in, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				s.crane.busy.shut()
				first := s.start("first", declaring(tesselv1.Repeat_HARMLESS))
				first.oweWith(tesselv1.Repeat_HARMLESS)
				first.save(box, script{Note: "first", Timers: []*tesselv1.Timer{timer("t", time.Second, script{Note: "fired"})}})
				s.crash(first)
				s.crane.busy.open()
				deaths, n := s.deathsWithin(9*time.Minute, 40*time.Second, func(c *host.Config, f fuse) {
					declaring(tesselv1.Repeat_HARMLESS)(c)
					c.Kinds[0].Kind = fused{c.Kinds[0].Kind, f, in}
				}, func(n *node, _ int) { n.begin(script{}.to(box)) })
				require.GreaterOrEqual(t, deaths, limits.Trials)
				require.LessOrEqual(t, deaths, limits.Trials+1, "it gets one more try after a minute, and then none for ten")
				if in != "a replay" {
					n.save(box, script{Note: "the subject goes on"})
				}

				s.crash(n)
				s.start("mended", declaring(tesselv1.Repeat_HARMLESS), func(c *host.Config) { c.Build = "mended" })
				pass(time.Minute)
				require.Subset(t, s.notes(box), []string{"first", "FULFILLED"})
				require.Contains(t, strings.Join(s.notes(box), " "), "fired")
			})
		})
	}
}

// fusedCrane pays no heed to its context.
type fusedCrane struct {
	*crane
	fuse
	inCheck bool
}

func (c fusedCrane) Do(context.Context, *tesselv1.Commitment) kind.Result {
	if !c.inCheck {
		c.burn()
	}
	return kind.Result{}
}

func (c fusedCrane) Check(context.Context, *tesselv1.Commitment) kind.Result {
	if c.inCheck {
		c.burn()
	}
	return kind.Result{}
}

func TestAPerformerThatKillsItsHostAfterTwoMinutesIsBlamed(t *testing.T) {
	for repeat, most := range map[tesselv1.Repeat]int{tesselv1.Repeat_NEVER: limits.Trials + 4, tesselv1.Repeat_HARMLESS: 3*limits.Trials + 4} {
		t.Run(repeat.String(), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				deaths, _ := s.deathsWithin(90*time.Minute, 125*time.Second, func(c *host.Config, f fuse) {
					declaring(repeat)(c)
					c.Kinds[0].Performers["lift"] = fusedCrane{s.crane, f, repeat == tesselv1.Repeat_NEVER}
				}, func(n *node, deaths int) {
					if deaths == 0 {
						n.oweWith(repeat)
					}
				})
				require.LessOrEqual(t, deaths, most)
			})
		})
	}
}

func TestAHandlerThatOnlyHangsIsClearedWhenItReturns(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		slow := script{Sleep: 40 * time.Second}
		for range 2 * limits.Trials {
			n := s.start("a")
			require.Contains(t, n.send(slow.to(box)).Refusal.GetReason(), "did not return within")
			pass(15 * time.Second)
			s.crash(n)
		}
	})
}

func TestAHandlerThatAMoveLeftBehindIsBlamedUntilItReturns(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.save(box, script{Timers: []*tesselv1.Timer{timer("t", 0, script{Sleep: time.Minute})}})
		pass(2 * time.Second)
		s.chosen.Store(nil)
		require.NoError(t, a.HandOver(t.Context(), box, "", "balance"))
		trials := func() []*pb.Trial {
			return s.shard.Query(&pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: box}}}).GetImage().Trials
		}
		pass(20 * time.Second)
		early := trials()
		pass(20 * time.Second)
		hung := trials()
		pass(20 * time.Second)
		require.Len(t, early, 1)
		require.Len(t, hung, 1)
		require.Empty(t, trials())
	})
}

func TestBothCopiesOfAHandlerThatAMoveLeftBehindCount(t *testing.T) {
	for stop, deaths := range map[bool]int{false: 2, true: 1} {
		t.Run(fmt.Sprint("the second host stops as planned: ", stop), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				defer pass(time.Minute)
				build := func(c *host.Config) { c.Build = "deadly" }
				a := s.start("a", build)
				a.save(box, script{Timers: []*tesselv1.Timer{timer("t", 0, script{Sleep: time.Minute})}})
				pass(2 * time.Second)
				b := s.start("b", build)
				require.NoError(t, a.HandOver(t.Context(), box, "", "balance"))
				pass(40 * time.Second)
				s.chosen.Store(nil)
				s.crash(a)
				if stop {
					require.NoError(t, b.HandOver(t.Context(), box, "", "drain"))
					_, err := b.Yield(t.Context(), 0)
					require.NoError(t, err)
				} else {
					s.crash(b)
				}
				trials := s.shard.Query(&pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: box}}}).GetImage().Trials
				require.Len(t, trials, 1)
				require.EqualValues(t, deaths, trials[0].Deaths())
				require.Equal(t, []string{"deadly"}, trials[0].Builds)
			})
		})
	}
}

func TestAHandlerThatAMoveLeftBehindLateIsBlamedAtOnce(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		defer pass(time.Minute)
		a := s.start("a")
		a.save(box, script{Timers: []*tesselv1.Timer{timer("t", 0, script{Sleep: time.Minute})}})
		trials := func() []*pb.Trial {
			return s.shard.Query(&pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: box}}}).GetImage().Trials
		}
		pass(18 * time.Second)
		require.NoError(t, a.HandOver(t.Context(), box, "elsewhere", "balance"))
		pass(time.Millisecond)
		require.Len(t, trials(), 1)
		pass(14 * time.Second)
		require.Len(t, trials(), 1)
	})
}

func TestAHandlerThatAStopLeftBehindIsNotBlamed(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		defer pass(time.Minute)
		a := s.start("a")
		a.save(box, script{Timers: []*tesselv1.Timer{timer("t", 0, script{Sleep: time.Minute})}})
		pass(2 * time.Second)
		a.Leave(0)
		_, err := a.Yield(t.Context(), 0)
		require.NoError(t, err)
		pass(40 * time.Second) // It waits for an action.
		s.crash(a)
		require.Empty(t, s.shard.Query(&pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: box}}}).GetImage().Trials)
	})
}

func TestAHandlerThatKillsSoonAfterAMoveLeftItBehindIsBlamed(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		first := s.start("first")
		first.save(box, script{Timers: []*tesselv1.Timer{timer("t", time.Second, script{})}})
		s.crash(first)
		deaths, _ := s.deathsWithin(9*time.Minute, 20*time.Second, func(c *host.Config, f fuse) {
			c.Kinds[0].Kind = fused{c.Kinds[0].Kind, f, "a timer"}
		}, func(n *node, _ int) {
			pass(10 * time.Second)
			s.chosen.Store(nil)
			require.NoError(t, n.HandOver(t.Context(), box, "", "balance"))
		})
		require.LessOrEqual(t, deaths, limits.Trials+2, "it goes on killing")
	})
}
