package host_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host"
)

// endLateRefusing has a call's outcome overtake the notice of its deadline, while the shard refuses every step with a note.
func (s *site) endLateRefusing(note string) *node {
	a := s.start("a")
	a.refuseNote(note)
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

// elsewhere is a kind whose code is in a process that is away for some inputs.
type elsewhere struct {
	scripted
	away func(*kind.Input) bool
}

func (k elsewhere) New() kind.State { return stateElsewhere{k.scripted.New(), k.away} }

type stateElsewhere struct {
	kind.State
	away func(*kind.Input) bool
}

func (s stateElsewhere) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	if out.Undecided = s.away(in); out.Undecided {
		return refusal.New(refusal.Unavailable, "no child")
	}
	return s.State.Decide(in, out)
}

func TestAnOverdueHandlerWhoseCodeIsAwayRunsOnceAheadOfTheOutcome(t *testing.T) {
	const deadline, end, later = 2 * time.Second, 2500 * time.Millisecond, 20 * time.Second
	for name, c := range map[string]struct{ overdueBack, outcomeBack, busy time.Duration }{
		"both are away":                    {later, later, 0},
		"only the outcome's could run":     {later, 0, 0},
		"the outcome's is away for longer": {later, 2 * later, 0},
		"the outcome overtakes the notice": {later, 0, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				began := time.Now()
				a := s.start("a", func(config *host.Config) {
					config.Kinds[0].Kind = elsewhere{away: func(in *kind.Input) bool {
						return in.Overdue != nil && time.Since(began) < c.overdueBack || in.Settled != nil && time.Since(began) < c.outcomeBack
					}}
				})
				s.crane.busy.shut()
				a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Deadline: timestamppb.New(time.Now().Add(deadline))}}})
				time.AfterFunc(end, s.crane.busy.open)
				pass(1500 * time.Millisecond)
				a.save(box, script{Sleep: c.busy})
				pass(3 * time.Minute)
				require.Equal(t, []string{"overdue", "FULFILLED"}, s.notes(box))
			})
		})
	}
}

// telling is a kind whose overdue handler also sends a message.
type telling struct{ scripted }

func (k telling) New() kind.State { return tellingState{k.scripted.New()} }

type tellingState struct{ kind.State }

func (s tellingState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	refused := s.State.Decide(in, out)
	if in.Overdue != nil {
		out.Messages = []*tesselv1.Message{message(script{})}
	}
	return refused
}

func TestAnOverdueHandlerThatFindsTheOutboxFullRunsAheadOfTheOutcome(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", func(config *host.Config) { config.Kinds[0].Kind = telling{} })
		a.setRefuse(func(c *pb.Command) *pb.Result {
			if len(entryOf(c).Messages) == 0 {
				return nil
			}
			return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.Overloaded, "full")}
		})
		s.crane.busy.shut()
		a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Deadline: in(2 * time.Second)}}})
		pass(5 * time.Second)
		s.crane.busy.open()
		pass(10 * time.Second)
		a.save(box, script{Note: "meanwhile"})
		a.refuse.Store(nil)
		pass(time.Minute)
		require.Equal(t, []string{"meanwhile", "overdue", "FULFILLED"}, s.notes(box))
	})
}
