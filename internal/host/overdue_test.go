package host_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// endLateRefusing has a call's outcome overtake the notice of its deadline, while the shard refuses every step with a note.
func (s *site) endLateRefusing(note string) *node {
	a := s.start("a")
	a.setRefuse(func(c *pb.Command) *pb.Result {
		var entry tesselv1.Entry
		if entry.UnmarshalVT(c.GetStep().GetEntry()) != nil || !slices.ContainsFunc(entry.Events, func(e *tesselv1.Event) bool { return string(e.Data) == note }) {
			return nil
		}
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.Invalid, "not that")}
	})
	s.crane.busy.shut()
	a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Deadline: timestamppb.New(time.Now().Add(2 * time.Second))}}})
	pass(1500 * time.Millisecond)
	time.AfterFunc(time.Second, s.crane.busy.open)
	a.save(box, script{Sleep: 2 * time.Second})
	pass(time.Minute)
	return a
}

func TestAnOverdueHandlerIsNotLostWithAnOutcomeHandlerWhoseDecisionIsRefused(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.endLateRefusing("FULFILLED").refuse.Store(nil)
		pass(2 * time.Minute)
		require.Equal(t, []string{"overdue", "FULFILLED"}, s.notes(box))
	})
}

func TestAnOverdueHandlerWhoseDecisionIsRefusedDoesNotHoldUpTheOutcome(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.endLateRefusing("overdue")
		require.Equal(t, []string{"FULFILLED"}, s.notes(box))
	})
}
