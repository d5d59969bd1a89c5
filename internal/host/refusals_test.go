package host_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host"
)

func TestAQueuedRequestThatDoesNotFitItsSubjectsStateIsRefused(t *testing.T) {
	retires := script{Retire: true}
	for name, c := range map[string]struct {
		onTractor       bool
		before, request script
	}{
		"it retires on a tractor":          {onTractor: true, request: retires},
		"it retires with a timer set":      {before: script{Timers: []*tesselv1.Timer{timer("tick", time.Minute, script{})}}, request: retires},
		"it retires with a message parked": {before: mail(1, script{Panic: true}), request: retires},
		"it follows what is not owed":      {request: script{Opens: []*tesselv1.Promise{{Action: "lift", After: "settled"}}}},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				var options []func(*host.Config)
				if c.onTractor {
					options = append(options, new(board).carries)
				}
				s.start("a", options...).save(box, c.before)
				pass(time.Second / 2)
				s.post(queued("q", c.request, time.Hour))
				pass(time.Second / 4)
				journal := s.journal(box)
				last := journal[len(journal)-1]
				require.Nil(t, last.Parked)
				require.EqualValues(t, refusal.WrongState, last.Request.GetRefusal().GetCode())
			})
		})
	}
}

// stalls is given up as hung.
var stalls = script{Sleep: 35 * time.Second}

// triesEnd is time enough for every try of a few handlers that stall.
const triesEnd = 10 * time.Minute

// oweLater owes a lift that may start in ten seconds, which is before a hung handler is given up.
func (n *node) oweLater(outcome script) string {
	return n.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", EarliestStart: in(10 * time.Second), Data: outcome.data()}}}).Commitments[0]
}

func TestACancelIsSavedWhateverItsOutcomeHandlerDoes(t *testing.T) {
	ways := map[string]func(*node, script){
		"a request":        func(a *node, cancel script) { a.begin(cancel.to(box)) },
		"a queued request": func(a *node, cancel script) { a.site.post(queued("q", cancel, time.Hour)) },
		"a message":        func(a *node, cancel script) { a.save(other, mail(1, cancel)) },
		"a timer":          func(a *node, cancel script) { a.save(box, script{Timers: []*tesselv1.Timer{timer("end", 0, cancel)}}) },
		"an outcome":       func(a *node, cancel script) { a.save(box, lifts(1, cancel)) },
		"another cancel":   func(a *node, cancel script) { a.begin(script{Cancels: []string{a.oweLater(cancel)}}.to(box)) },
	}
	outcomes := map[string]script{"panics": {Panic: true}, "hangs": stalls, "exits": {Exit: true}, "cannot retire": {Retire: true}, "is refused": {Note: "refused"}}
	for way, cancel := range ways {
		for name, outcome := range outcomes {
			t.Run("by "+way+", and it "+name, func(t *testing.T) {
				run(t, func(t *testing.T, s *site) {
					defer pass(triesEnd)
					a := s.start("a")
					a.refuseNote("refused")
					a.save(box, mail(1, script{Panic: true}))
					id := a.oweLater(outcome)
					pass(time.Second)
					cancel(a, script{Note: "called off", Cancels: []string{id}})
					pass(time.Minute)
					require.Zero(t, s.crane.called(id))
					require.Equal(t, tesselv1.CommitmentState_CANCELLED, s.commitment(box, id).State)
					require.NotEmpty(t, s.commitment(box, id).HandlerFailure)
					require.Equal(t, 1, s.noted("called off"))
				})
			})
		}
	}
}

func TestAStepWaitsForTwoHungHandlersAtMost(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		defer pass(triesEnd)
		a := s.start("a")
		ids := []string{a.oweLater(stalls), a.oweLater(script{Note: "sound"}), a.oweLater(stalls), a.oweLater(stalls), a.oweLater(stalls)}
		a.save(other, mail(1, script{Cancels: ids}))
		pass(70 * time.Second)
		for _, id := range ids {
			require.Equal(t, tesselv1.CommitmentState_CANCELLED, s.commitment(box, id).State)
		}
		require.Equal(t, 1, s.noted("sound"))
	})
}

// refuseNote has the shard refuse every step with a note, and not say whose that is.
func (n *node) refuseNote(note string) {
	n.setRefuse(func(c *pb.Command) *pb.Result {
		if !slices.ContainsFunc(entryOf(c).Events, func(e *tesselv1.Event) bool { return string(e.Data) == note }) {
			return nil
		}
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.Invalid, "not that")}
	})
}
