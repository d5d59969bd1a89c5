package host_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host"
)

func TestAStandbyIsEncodedOnlyUnderTheMark(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a, own := s.start("a"), new(replicas)
		var latest, unmarked atomic.Int64
		s.standBy("b", scripted{encodes: func(count int) {
			if latest.Store(int64(count)); own.mark.Load() == 0 {
				unmarked.Add(1)
			}
		}}, own)
		a.note(box, 3)
		pass(2 * time.Second)
		require.EqualValues(t, 3, latest.Load())
		require.Zero(t, unmarked.Load())
		require.Zero(t, own.mark.Load())
	})
}

// dieEncoding starts a host of which nothing more is saved once it has encoded a state, and reports whether it did.
func (s *site) dieEncoding() bool {
	var died atomic.Bool
	n := s.start("doomed", func(cfg *host.Config) { cfg.Kinds[0].Kind = scripted{encodes: func(int) { died.Store(true) }} })
	n.setRefuse(func(*pb.Command) *pb.Result {
		if !died.Load() {
			return nil
		}
		n.answers.shut()
		return pb.Accepted
	})
	pass(6 * time.Second)
	s.chosen.Store(nil)
	n.Close()
	if s.describe(box).Holder != nil {
		s.fence(n, true)
	}
	return died.Load()
}

func TestASubjectWhoseEncoderKeepsKillingItsHostIsSetAside(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.note(box, 300) // A state that has a snapshot need not be measured at a load.
		s.chosen.Store(nil)
		a.Close()
		s.fence(a, true)
		for range limits.Trials {
			s.post(queued(time.Now().String(), script{Note: "n"}, time.Hour))
			require.True(t, s.dieEncoding())
		}
		s.post(queued("last", script{Note: "n"}, time.Hour))
		require.False(t, s.dieEncoding())
		require.True(t, s.describe(box).Parked[0].SetAside)
	})
}

func TestAYoungHostEncodesAStandbyBeforeItSavesAStep(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		var latest atomic.Int64
		b := s.standBy("b", scripted{encodes: func(count int) { latest.Store(int64(count)) }}, new(replicas))
		for range 3 {
			a.save(box, script{Note: "n"})
		}
		pass(100 * time.Millisecond)
		s.fence(a, true)
		b.requireEvents(t, box, 3)
		require.Equal(t, []int64{1, 3}, []int64{int64(b.Stats().WarmLoads), latest.Load()})
	})
}

func TestAMoveWaitsLittleForAnEncoderThatHangsAsItIsWeighed(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		var hangs atomic.Bool
		a := s.start("a", func(cfg *host.Config) {
			cfg.Kinds[0].Kind = scripted{encodes: func(count int) {
				if count == 2 && !hangs.Swap(true) {
					time.Sleep(time.Minute)
				}
			}}
		})
		a.note(box, 2)
		pass(2 * time.Second)
		require.True(t, hangs.Load())
		s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Move{Move: &tesselv1.MoveWish{Epoch: 1, HandOver: &tesselv1.HandOver{To: "b"}}}})
		pass(3 * time.Second)
		holder := s.describe(box).Holder
		pass(time.Minute)
		require.Nil(t, holder, "the move waits for the encoder")
	})
}

func TestAHurryThatComesInASubjectsLastTurnDoesNotCutItsLaterOnesShort(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		entered := make(chan struct{}, 10)
		a := s.start("a", running(scripted{encodes: func(count int) {
			if count == 2 {
				entered <- struct{}{}
				time.Sleep(100 * time.Millisecond)
			}
		}}))
		a.save(box, script{Note: "n"})
		a.save(box, script{Note: "n"})
		<-entered // Nothing follows the weigher's turn.
		a.Hurry(box)
		require.True(t, a.CutShort(box))
		pass(time.Second)
		a.save(box, script{})
		require.False(t, a.CutShort(box))
	})
}
