package host_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestASubjectThatIsPinnedToItsOwnHolderBeginsAgain(t *testing.T) {
	for name, pin := range map[string]func(*testing.T, *site, *node){
		"by a hand-over whose result comes after the wake": func(t *testing.T, s *site, a *node) {
			a.answers.shut()
			s.goroutines.Go(func() { assert.NoError(t, a.HandOver(s.ctx, box, "a", "moved")) })
			pass(time.Millisecond)
			a.answers.open()
		},
		"by a takeover, of which only the wake tells": func(_ *testing.T, s *site, _ *node) { s.takeOverFor("a") },
		"while an earlier wake's load shows another pin": func(_ *testing.T, s *site, a *node) {
			assert.NoError(s.t, a.HandOver(s.ctx, box, "b", "moved"))
			pass(time.Millisecond)
			a.queries.shut()
			a.Wake(box)
			pass(time.Millisecond)
			s.takeOverFor("a")
			pass(time.Millisecond)
			a.queries.open()
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a")
				a.save(box, script{})
				before := s.describe(box).Epoch
				pin(t, s, a)
				pass(10 * time.Millisecond)
				now := s.describe(box)
				require.Equal(t, "a", now.PinnedTo)
				require.Equal(t, "a", now.Holder.GetName())
				require.Greater(t, now.Epoch, before)
			})
		})
	}
}

func TestAWakeFromBeforeAHandOverTakesNoUnpinnedSubjectBack(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.save(box, script{})
		a.answers.shut()
		s.goroutines.Go(func() { assert.NoError(t, a.HandOver(s.ctx, box, "", "drained")) })
		pass(time.Millisecond)
		a.Wake(box)
		pass(time.Millisecond)
		a.answers.open()
		pass(5 * time.Second)
		require.Nil(t, s.describe(box).Holder)
		require.Zero(t, a.Stats().Awake)
	})
}

func (s *site) takeOverFor(host string) {
	takeover := &pb.Takeover{Subject: box, Epoch: s.describe(box).GetEpoch(), To: host, Reason: "moved"}
	s.accept(&pb.Command{Command: &pb.Command_Takeover{Takeover: takeover}})
}
