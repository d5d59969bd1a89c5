package host_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host"
)

func TestASuccessorMakesAsManyCallsAtOnceAsTheLostHostDid(t *testing.T) {
	const first = 16
	for name, c := range map[string]struct{ underWay, maxCalls, want int }{
		"some":      {underWay: 20, want: first + 20},
		"very many": {underWay: 90, want: first + 64},
		"capped":    {underWay: 20, maxCalls: 25, want: 25},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				within := func(limits kind.Limits) func(*host.Config) {
					return func(cfg *host.Config) { cfg.Kinds[0].Limits = map[string]kind.Limits{"lift": limits} }
				}
				lifts := func(n int) script { return script{Opens: slices.Repeat([]*tesselv1.Promise{{Action: "lift"}}, n)} }
				s.crane.busy.shut()
				a := s.start("a", within(kind.Limits{MinCalls: c.underWay}))
				a.save(box, lifts(c.underWay))
				synctest.Wait()
				b := s.start("b", within(kind.Limits{MaxCalls: c.maxCalls}))
				s.fence(a, false)
				synctest.Wait()
				owed, called := b.save(box, lifts(100)).Commitments, 0
				pass(lease + lease/10 + time.Millisecond)
				for _, id := range owed {
					called += s.crane.called(id)
				}
				require.Equal(t, c.want, called)
			})
		})
	}
}
