package host_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host"
)

func TestALateRefusalOfAChosenKeyThatACheckClosedHasThatBasis(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		s.crane.ends(kind.Failed)
		s.crane.finds(kind.Failed)
		s.crane.busy.shut()
		s.crane.slow.shut()
		id := a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Key: "job-88"}}}).Commitments[0]
		pass(time.Second)
		s.start("b")
		s.fence(a, false)
		pass(2*lease + time.Second)
		require.EqualValues(t, 1, s.crane.checks.Load())
		s.crane.busy.open() // The refusal overtakes the check's answer.
		pass(time.Second)
		s.crane.slow.open()
		pass(time.Minute)
		basis := s.commitment(box, id).Settlement.GetBasis()
		require.Equal(t, tesselv1.Basis_KEY_CLOSED, basis, "its basis is %v", basis)
	})
}

func TestALateRefusalWaitsLittleForACheckThatDoesNotAnswer(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		s.crane.ends(kind.Failed)
		s.crane.busy.shut()
		s.crane.slow.shut()
		id := a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Key: "job-88"}}}).Commitments[0]
		pass(time.Second)
		s.start("b")
		s.fence(a, false)
		pass(2*lease + time.Second)
		s.crane.busy.open()
		pass(6 * time.Second)
		require.Equal(t, tesselv1.Basis_REPORT, s.commitment(box, id).Settlement.GetBasis())
	})
}

func long(config *host.Config) {
	config.Kinds[0].ReportWithin = map[string]time.Duration{"lift": time.Hour}
}

// lateReport has a fenced host report on its call while its successor's check is under way.
func (s *site) lateReport(call, check kind.Ending) (b *node, id string) {
	a := s.start("a", long)
	s.crane.ends(call)
	s.crane.finds(check)
	s.crane.busy.shut()
	s.crane.slow.shut()
	id = a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Key: "job-88"}}}).Commitments[0]
	pass(time.Second)
	b = s.start("b", long)
	s.fence(a, false)
	pass(2*lease + time.Second)
	require.EqualValues(s.t, 1, s.crane.checks.Load())
	s.crane.busy.open()
	pass(time.Second)
	return b, id
}

func TestALateRefusalFollowsACheckThatFindsTheWorkUnderWay(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		_, id := s.lateReport(kind.Failed, kind.Accepted)
		s.crane.slow.open()
		pass(time.Second)
		c := s.commitment(box, id)
		require.Equal(t, tesselv1.CommitmentState_CANCELLED, c.State)
		require.NotNil(t, c.Acceptance, "that is what keeps its key used")
	})
}

func TestALatePutOffDoesNotHideAClosedKey(t *testing.T) {
	for _, checkTakes := range []time.Duration{0, 30 * time.Second} {
		t.Run(checkTakes.String(), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				_, id := s.lateReport(kind.NotSent, kind.Failed)
				pass(checkTakes)
				s.crane.slow.open()
				pass(time.Minute)
				require.Equal(t, tesselv1.Basis_KEY_CLOSED, s.commitment(box, id).Settlement.GetBasis())
				require.EqualValues(t, 1, s.crane.tries.Load())
			})
		})
	}
}

func TestALateReportThatWaitsForACheckHoldsUpNothingElse(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		b, _ := s.lateReport(kind.Failed, kind.Failed)
		s.post(queued("q", script{Note: "queued"}, time.Hour))
		b.begin(script{Note: "direct", Timers: []*tesselv1.Timer{timer("t", 0, script{Note: "timer"})}}.to(box))
		pass(time.Second / 2)
		require.Equal(t, []string{"queued", "direct", "timer"}, s.notes(box))
	})
}
