package host_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

// halfDead is an action that serves two cranes. Any payload names the one that is down.
type halfDead struct{ *crane }

func (p halfDead) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if len(c.Promise.Data) > 0 {
		return kind.Result{Ending: kind.NotSent}
	}
	return p.crane.Do(ctx, c)
}

// oweAmongDead opens a sound commitment between so many for the dead crane, and returns its state five minutes later.
func (s *site) oweAmongDead(before, after int) tesselv1.CommitmentState {
	a := s.start("a", func(cfg *host.Config) { cfg.Kinds[0].Performers["lift"] = halfDead{s.crane} })
	var id string
	for i := range before + after {
		a.save(fmt.Sprint(other, i), script{Opens: []*tesselv1.Promise{{Action: "lift", Data: []byte("{}")}}})
		if pass(time.Millisecond); i == before-1 {
			id = a.owe()
		}
	}
	pass(5 * time.Minute)
	return s.commitment(box, id).State
}

func TestANewCommitmentDoesNotWaitBehindADeadCranesBacklog(t *testing.T) {
	run(t, func(t *testing.T, s *site) { require.Equal(t, fulfilled, s.oweAmongDead(50, 0)) })
}

func TestOneDeadCraneBehindASharedActionHoldsUpNoOther(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		require.Equal(t, fulfilled, s.oweAmongDead(50, 50), "it waits behind the dead crane")
	})
}

// oweAmongCranes has some subjects owe 400 lifts, of which only the middle one is for a crane that works. It returns how many were done within a minute.
func (s *site) oweAmongCranes(subjects, dead int) (done int) {
	a, to := s.startWith(func(c *tesselv1.Commitment) kind.Result {
		if strings.Contains(string(c.Promise.Data), `"crane":71,`) {
			return kind.Result{Ending: kind.Done}
		}
		return kind.Result{Ending: kind.NotSent}
	})
	for i := range 400 {
		crane := 7 + i%dead
		if i == 200 {
			crane = 71
		}
		data := fmt.Appendf(nil, `{"box":"b%d","crane":%d,"row":%d}`, i, crane, i/7%5)
		a.save(fmt.Sprint(other, i%subjects), script{Opens: []*tesselv1.Promise{{Action: "lift", Data: data}}})
		pass(time.Millisecond)
	}
	pass(time.Minute)
	_, done, _ = to.record()
	return done
}

func TestAProbeFindsTheCommitmentThatIsUnlikeThoseThatFailed(t *testing.T) {
	for _, subjects := range []int{1, 30, 400} {
		t.Run(fmt.Sprint(subjects), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) { require.Equal(t, 1, s.oweAmongCranes(subjects, 1)) })
		})
	}
}

func TestTwoDeadCranesBehindASharedActionHoldUpNoOther(t *testing.T) {
	knownbug.Expect(t, "it waits behind the dead cranes")
	run(t, func(t *testing.T, s *site) {
		require.Equal(t, 1, s.oweAmongCranes(400, 2), "it waits behind the dead cranes")
	})
}

func TestAMoveToAnyServerWaitsLittleBehindAHungTimer(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.start("a").save(box, script{Timers: []*tesselv1.Timer{timer("hangs", 0, sticks)}})
		pass(time.Second)
		s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Move{Move: &tesselv1.MoveWish{Epoch: 1, HandOver: new(tesselv1.HandOver)}}})
		pass(2 * time.Second)
		d := s.describe(box)
		pass(stuckFor)
		require.True(t, d.Holder == nil || d.Epoch > 1, "the move waits for the handler")
	})
}

func TestAMoveBehindALongInboxWaitsLittleForAHungHandler(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.save(box, script{})
		a.begin(sticks.to(box))
		pass(time.Second)
		for i := range 8 {
			s.post(queued(fmt.Sprint(i), script{Refuse: "no", Note: strings.Repeat("x", 200_000)}, time.Hour))
		}
		s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Move{Move: &tesselv1.MoveWish{Epoch: 1, HandOver: &tesselv1.HandOver{To: "b"}}}})
		pass(3 * time.Second)
		holder := s.describe(box).Holder
		pass(stuckFor)
		require.Nil(t, holder)
	})
}
