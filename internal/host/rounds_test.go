package host_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host"
)

func TestASubjectWithManySlowCallsStillReachesATargetThatFailedForAWhile(t *testing.T) {
	for name, theirs := range map[string]string{"all of it comes back": "sound", "another subject's crane stays dead": "dead"} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				gate := &cranes{ending: kind.NotSent, back: time.Now().Add(8 * time.Second)}
				a := s.start("a", func(cfg *host.Config) { cfg.Kinds[0].Performers["gate"] = gate })
				owe := func(id, crane string) {
					a.save(id, script{Opens: slices.Repeat([]*tesselv1.Promise{{Action: "gate", Data: []byte(crane)}}, 5)})
				}
				s.crane.busy.shut()
				defer s.crane.busy.open()
				a.save(box, script{Opens: slices.Repeat(lift.Opens, 230)})
				owe(other, theirs)
				pass(2 * time.Second)
				owe(box, "sound")
				pass(30 * time.Second)
				require.Len(t, s.notes(box), 5, "the sound target was not called")
			})
		})
	}
}
