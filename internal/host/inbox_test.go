package host_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/shard/shardtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func in(span time.Duration) *timestamppb.Timestamp { return timestamppb.New(time.Now().Add(span)) }

func queued(name string, s script, expires time.Duration) *tesselv1.InboxItem {
	request := &tesselv1.QueuedRequest{Id: &tesselv1.RequestID{Name: name}, Command: "run", Data: s.data(), Expires: in(expires)}
	return &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Request{Request: request}}
}

func timer(name string, after time.Duration, s script) *tesselv1.Timer {
	return &tesselv1.Timer{Name: name, Due: in(after), Command: "run", Data: s.data()}
}

// message makes a message for other.
func message(s script) *tesselv1.Message {
	return &tesselv1.Message{To: other, Command: "run", Data: s.data()}
}

func TestTheInboxGoesFirstAndRepeatsJoinIt(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.post(queued("stale", script{Note: "stale"}, time.Second))
		var want []string
		for i := range 8 { // Several pages.
			step := script{Note: fmt.Sprint(i), Cancels: []string{string(make([]byte, 50_000))}}
			s.post(queued(fmt.Sprint(i), step, time.Hour))
			want = append(want, step.Note)
		}
		s.post(queued("last", script{Note: "last"}, time.Hour))
		pass(2 * time.Second)

		a := s.start("a")
		a.delay.Store(int64(time.Millisecond))
		direct, repeat := a.begin(script{Note: "direct"}.to(box)), a.begin(script{Note: "last"}.named(box, "last"))
		require.EqualValues(t, 11, direct.wait(t).Position)
		require.EqualValues(t, 10, repeat.wait(t).Position)
		require.Equal(t, append(want, "last", "direct"), s.notes(box))
		requireCode(t, refusal.Expired, a.send(script{Note: "stale"}.named(box, "stale")))
		require.EqualValues(t, 1, a.Stats().Loads)

		s.post(queued("later", script{Note: "later"}, time.Hour))
		require.EqualValues(t, 13, a.save(box, script{}).Position)
	})
}

// The copy of a request that ran on a tractor leaves the inbox by a refusal, which is not the request's result.
func TestARetryGetsTheFirstResultWhileACopyLeavesTheInbox(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		job := script{Note: "job"}
		s.post(queued("job", job, time.Hour))
		origin := chain.Origin(box)
		s.accept(shardtest.Step(box, origin[:], &tesselv1.Entry{
			Position: 1, Epoch: 1, Run: 99, Time: in(0), HandOver: new(tesselv1.HandOver),
			Begin:   &tesselv1.Begin{Host: &tesselv1.Host{Name: "t1", Class: tesselv1.HostClass_TRACTOR, Boot: 99, LeaseMs: 60_000}},
			Request: &tesselv1.Handled{Id: &tesselv1.RequestID{Name: "job"}, Command: "run", Digest: chain.Digest(box, "run", job.data())},
		}))
		a := s.start("a")
		leaving := make(chan struct{})
		a.refuse.Store(new(func(c *pb.Command) *pb.Result {
			var entry tesselv1.Entry
			if entry.UnmarshalVT(c.GetStep().GetEntry()) == nil && entry.Request.GetRefusal() != nil {
				a.answers.shut()
				close(leaving)
			}
			return nil
		}))
		<-leaving
		retry := a.begin(job.named(box, "job"))
		pass(time.Millisecond)
		a.answers.open()
		receipt := retry.wait(t)
		require.Equal(t, tesselv1.Status_SAVED, receipt.Status, receipt.Refusal)
		require.EqualValues(t, 1, receipt.Position)
		require.Empty(t, s.notes(box))
	})
}

func TestMessagesAreAppliedOnceInOrder(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.repeat.Store(true)
		a.save(box, script{Messages: []*tesselv1.Message{
			message(script{Note: "1"}), message(script{Refuse: "no"}), message(script{Note: "2"}),
		}})
		pass(3 * time.Second)
		require.Equal(t, []string{"1 from " + box, "2 from " + box}, s.notes(other))
		refused := s.journal(other)[1].Request
		require.Equal(t, "no", refused.Refusal.Code)
		require.Nil(t, refused.Id)
	})
}

func TestTimers(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.save(box, script{Timers: []*tesselv1.Timer{
			timer("prompt", time.Second, script{Note: "prompt"}),
			timer("replaced", 3*time.Second, script{Note: "replaced"}),
			timer("cancelled", 3*time.Second, script{Note: "cancelled"}),
			timer("missed", 4*time.Second, script{Note: "missed"}),
		}})
		pass(2 * time.Second)
		s.chosen.Store(nil)
		pass(10 * time.Second)
		a.save(box, script{Timers: []*tesselv1.Timer{timer("replaced", 2*time.Second, script{Note: "replacement"}), {Name: "cancelled"}}})
		s.fence(a, true)
		s.start("b")
		pass(10 * time.Second)
		require.Equal(t, []string{"prompt", "missed late", "replacement"}, s.notes(box))
		require.Zero(t, s.describe(box).InboxCount)
		require.Empty(t, s.describe(box).Timers)
	})
}

func TestAJumpOfTheHostsClockExpiresNothingThatItHasRead(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.post(queued("slow", script{Note: "slow", Sleep: time.Second}, time.Minute))
		s.post(queued("brief", script{Note: "brief"}, time.Second/2))
		s.post(queued("next", script{Note: "next"}, time.Minute))
		wall := fault.NewClock(s.clock)
		s.start("a", func(cfg *host.Config) { cfg.Clock = wall }).Wake(box)
		pass(time.Second / 2)
		wall.Jump(time.Hour)
		pass(time.Second)
		require.Equal(t, []string{"slow", "next"}, s.notes(box))
	})
}

func TestTheTimeThatALoadTakesCountsTowardsExpiry(t *testing.T) {
	for name, slow := range map[string]struct{ replay, answer time.Duration }{"its replay": {replay: 2 * time.Second}, "its answer": {answer: 4 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a")
				a.save(box, script{Note: "first"})
				s.fence(a, true)
				s.post(queued("brief", script{Note: "brief"}, time.Second))
				s.post(queued("patient", script{Note: "patient"}, time.Minute))
				b := s.start("b", func(cfg *host.Config) {
					cfg.Kinds[0].Kind = scripted{applyTakes: slow.replay, restores: func(int) bool { return false }}
				})
				b.setRewrite(func(q *pb.Query, answer *pb.Answer) *pb.Answer {
					if page := cmp.Or(answer.GetInbox(), answer.GetImage().GetInbox()); page != nil {
						page.ReadAtUnixMs = time.Now().UnixMilli()
					}
					if q.GetLoad() != nil {
						time.Sleep(slow.answer)
					}
					return answer
				})
				b.Wake(box)
				pass(20 * time.Second)
				require.Equal(t, []string{"first", "patient"}, s.notes(box))
			})
		})
	}
}
