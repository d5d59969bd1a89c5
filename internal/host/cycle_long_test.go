//go:build long

package host_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Each message has one reply, which has none. Callers take whatever room the first deliveries make.
func TestSubjectsThatAnswerEachOtherDrainTheirFullOutboxes(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		telling := func(to string, data []byte) script {
			return script{Messages: []*tesselv1.Message{{To: to, Command: "run", Data: data}}}
		}
		answer := append(script{}.data(), strings.Repeat(" ", 300_000)...)
		fill := func() {
			for from, to := range map[string]string{box: other, other: box} {
				for saved := true; saved; {
					saved = a.send(telling(to, telling(from, answer).data()).to(from)).Status == tesselv1.Status_SAVED
				}
			}
		}
		s.stuck.Store(true)
		fill()
		s.stuck.Store(false)
		for range 30 {
			pass(200 * time.Millisecond)
			fill()
		}
		pass(10 * time.Minute)
		for _, id := range []string{box, other} {
			require.Zero(t, s.describe(id).UndeliveredCount, "they jam")
		}
	})
}
