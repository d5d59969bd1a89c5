package host_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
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
