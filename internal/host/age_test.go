package host_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/refusal"
)

func TestARequestThatWaitedOutALongCutDoesNotRun(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		request := func(note string) pending {
			return a.begin(&tesselv1.SendRequest{Subject: box, Command: "run", Data: script{Note: note}.data(), RequestId: note})
		}
		a.queries.shut()
		old := request("old")
		pass(10 * time.Minute)
		recent := request("recent")
		pass(9 * time.Second)
		a.queries.open()
		requireCode(t, refusal.Overloaded, old.wait(t))
		require.Equal(t, tesselv1.Status_SAVED, recent.wait(t).Status)
		require.Equal(t, []string{"recent"}, s.notes(box))
	})
}
