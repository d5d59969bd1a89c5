package host_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestAMoveToAnyServerWaitsLittleBehindAHungTimer(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.start("a").save(box, script{Timers: []*tesselv1.Timer{timer("hangs", 0, sticks)}})
		pass(time.Second)
		s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Move{Move: &tesselv1.MoveWish{Epoch: 1, HandOver: new(tesselv1.HandOver)}}})
		pass(2 * time.Second)
		d := s.describe(box)
		pass(2 * stuckFor) // For its later tries to end too.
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
