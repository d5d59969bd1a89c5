package host_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host"
)

// stuckFor outlasts each test's checks. It is short, since the rig's ticks make fake time cost real time.
const stuckFor = 3 * time.Minute

var sticks = script{Sleep: stuckFor}

func TestRebuildsThatHangStopOnlyTheirOwnSubjects(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const subjects = 100
		a := s.start("a")
		for i := range subjects {
			a.save(fmt.Sprint(box, i), script{Note: "hangs"})
		}
		a.Close()
		s.fence(a, true)

		var applied atomic.Int64
		b := s.start("b", func(cfg *host.Config) { cfg.Kinds[0].Kind = scripted{applyTakes: stuckFor, applied: &applied} })
		var calls []pending
		for i := range subjects {
			calls = append(calls, b.begin(script{}.to(fmt.Sprint(box, i))))
		}
		pass(time.Millisecond)
		began := time.Now()
		b.save(other, script{})
		require.Less(t, time.Since(began), 5*time.Second)
		for _, call := range calls {
			requireCode(t, refusal.Stopped, call.wait(t))
		}
		pass(time.Minute)
		requireCode(t, refusal.Stopped, b.send(script{}.to(box+"0")))
		require.EqualValues(t, subjects, applied.Load(), "each try would cost a goroutine")
		require.EqualValues(t, subjects, b.Stalled().HungHandlers)
		pass(stuckFor)
		require.Zero(t, b.Stalled().HungHandlers)
	})
}

func TestALongRebuildThatGetsOnIsNotGivenUp(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		for range 5 {
			a.save(box, script{Note: "slow"})
		}
		a.Close()
		s.fence(a, true)
		s.start("b", func(cfg *host.Config) { cfg.Kinds[0].Kind = scripted{applyTakes: 20 * time.Second} })
		s.post(queued("q", script{Note: "next"}, time.Hour))
		pass(125 * time.Second)
		require.Len(t, s.notes(box), 6)
	})
}

// mute is a kind whose states take minutes to encode.
type mute struct {
	scripted
	encoded *atomic.Int64
}

type muteState struct {
	kind.State
	encoded *atomic.Int64
}

func (k mute) New() kind.State { return muteState{k.scripted.New(), k.encoded} }

func (s muteState) Snapshot() (uint32, []byte, error) {
	s.encoded.Add(1)
	time.Sleep(stuckFor)
	return s.State.Snapshot()
}

func TestAnEncoderThatHangsHoldsItsSubjectOnlyOnce(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		var encoded atomic.Int64
		muted := func(cfg *host.Config) { cfg.Kinds[0].Kind = mute{encoded: &encoded} }
		large := script{Note: "large", Pad: 100 << 10}
		// The first meets it after a step, and the second as it rebuilds the state.
		for hosts, name := range []string{"a", "b"} {
			n := s.start(name, muted)
			n.begin(large.to(box))
			pass(32 * time.Second)
			began := time.Now()
			for range 10 {
				n.save(box, large)
			}
			require.Zero(t, time.Since(began))
			require.EqualValues(t, hosts+1, encoded.Load())
			require.Contains(t, n.Stalled().HungHandlerExample, "as its state is encoded")
			n.Close()
			s.fence(n, true)
		}
		pass(stuckFor)
	})
}

func TestAnOperatorsMoveWaitsLittleForAHungHandler(t *testing.T) {
	for name, hang := range map[string]func(*node){
		"of a request": func(a *node) { a.begin(sticks.to(box)) },
		"of a timer":   func(a *node) { a.save(box, script{Timers: []*tesselv1.Timer{timer("hangs", 0, sticks)}}) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a")
				a.save(box, script{})
				hang(a)
				pass(time.Second)
				s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Move{Move: &tesselv1.MoveWish{Epoch: 1, HandOver: &tesselv1.HandOver{To: "b"}}}})
				pass(2 * time.Second)
				holder := s.describe(box).Holder
				pass(stuckFor)
				require.Nil(t, holder)
			})
		})
	}
}
