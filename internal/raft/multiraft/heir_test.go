package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheHeirIsElectedAndADisagreementCostsOnlyATurn(t *testing.T) {
	for name, test := range map[string]struct {
		heirs  map[NodeID]NodeID
		winner NodeID
		within time.Duration
	}{
		"both name b":          {map[NodeID]NodeID{b: b, c: b}, b, failoverTurn / 2},
		"both name c":          {map[NodeID]NodeID{b: c, c: c}, c, failoverTurn / 2},
		"each names itself":    {map[NodeID]NodeID{b: b, c: c}, 0, 2 * failoverTurn},
		"each names the other": {map[NodeID]NodeID{b: c, c: b}, 0, 2 * failoverTurn},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, options{heirs: test.heirs}, func(cl *cluster) {
				cl.write(0, 1, 0)
				time.Sleep(3 * tickInterval)
				began := time.Now()
				cl.crash(a)
				cl.set(func() { cl.suspected = []NodeID{a} })
				cl.await("a leader", func() bool { return cl.leader(0) != nil })
				winner := cl.leader(0).id
				require.Less(cl.t, time.Since(began), test.within)
				require.True(cl.t, test.winner == 0 || winner == test.winner)
			})
		})
	}
}
