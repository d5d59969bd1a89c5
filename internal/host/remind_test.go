package host_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestASubjectThatOnlyWaitsForItsTargetReadsNothing(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a, _ := s.startWith(func(*tesselv1.Commitment) kind.Result { return kind.Result{Ending: kind.NotSent} })
		a.owe()
		pass(time.Second)
		var reads atomic.Int32
		a.rewrite.Store(new(func(_ *pb.Query, answer *pb.Answer) *pb.Answer {
			reads.Add(1)
			return answer
		}))
		pass(time.Minute)
		require.Zero(t, reads.Load())
	})
}
