package host_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestARequestThatWaitedOutALongCutDoesNotRun(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		request := func(note string, seconds uint32) pending {
			return a.begin(&tesselv1.SendRequest{Subject: box, Command: "run", Data: script{Note: note}.data(), RequestId: note, QueueSeconds: seconds})
		}
		a.queries.shut()
		old := request("old", 0)
		pass(10 * time.Minute)
		recent := request("recent", 0)
		pass(20 * time.Second)
		brief := request("brief", 2)
		pass(2100 * time.Millisecond)
		a.queries.open()
		requireCode(t, refusal.Overloaded, old.wait(t))
		requireCode(t, refusal.Overloaded, brief.wait(t))
		require.Equal(t, tesselv1.Status_SAVED, recent.wait(t).Status)
		require.Equal(t, []string{"recent"}, s.notes(box))
	})
}

func TestARequestThatMetAFullOutboxDoesNotRunAfterItsTime(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.save(box, script{})
		a.setRefuse(func(c *pb.Command) *pb.Result {
			if len(entryOf(c).Messages) == 0 {
				return nil
			}
			a.refuse.Store(nil)
			a.queries.shut() // So the subject's reload waits.
			return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.Overloaded, "full")}
		})
		request := script{Note: "stale", Messages: []*tesselv1.Message{message(script{})}}.to(box)
		request.QueueSeconds = 2
		stale := a.begin(request)
		pass(20 * time.Second)
		a.queries.open()
		require.Equal(t, tesselv1.Status_UNKNOWN, stale.wait(t).Status)
		pass(time.Minute)
		require.NotContains(t, s.notes(box), "stale")
	})
}

func TestASlowSubjectRefusesItsBacklogBeforeItsServerGivesUp(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a, slow := s.start("a"), script{Note: "slow", Sleep: 100 * time.Millisecond}
		var requests []pending
		for range 300 {
			requests = append(requests, a.begin(slow.to(box)))
		}
		patient := slow.to(box)
		patient.QueueSeconds = 60
		last, began, saved := a.begin(patient), time.Now(), 0
		for _, request := range requests {
			if receipt := request.wait(t); receipt.Status == tesselv1.Status_SAVED {
				saved++
			} else {
				requireCode(t, refusal.Overloaded, receipt)
			}
		}
		require.Less(t, time.Since(began), 4500*time.Millisecond)
		require.GreaterOrEqual(t, saved, 25)
		require.Equal(t, tesselv1.Status_SAVED, last.wait(t).Status, "it asked to wait")
		require.Len(t, s.notes(box), saved+1)
	})
}
