package multiraft

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func (cl *cluster) promote(ctx context.Context, g *Group, id NodeID) error {
	if status := g.Status(); cl.joint {
		return g.PromoteInPlaceOf(ctx, id, status.Voters[status.Commit%minVoters])
	}
	return g.Promote(ctx, id)
}

func (cl *cluster) beginReplacing(old NodeID) {
	cl.start(d)
	cl.change((*Group).AddLearner, d)
	cl.change(func(g *Group, ctx context.Context, id NodeID) error { return g.PromoteInPlaceOf(ctx, id, old) }, d)
	cl.converge()
}

func TestAReplacementOutlivesThePairOrAnyOneVoter(t *testing.T) {
	for _, dead := range [][]NodeID{{a, d}, {a}, {b}, {d}} {
		for _, removed := range []NodeID{a, d} {
			t.Run(fmt.Sprint(dead, " die, and ", removed, " is removed"), func(t *testing.T) {
				simulate(t, options{}, func(cl *cluster) {
					cl.beginReplacing(a)
					cl.crash(a, b, c, d)
					cl.start(a, b, c, d)
					cl.converge()
					cl.crash(dead...)
					cl.write(0, 3, 0)
					cl.change((*Group).Remove, removed)
					cl.write(0, 3, 0)
					require.ElementsMatch(t, except([]NodeID{a, b, c, d}, removed), cl.leader(0).group(0).Status().Voters)
				})
			})
		}
	}
}

func TestOnlyTheVotersThatStayAreAQuorumOfTwo(t *testing.T) {
	for _, dead := range [][]NodeID{{b, c}, {a, b}, {b, d}} {
		simulate(t, options{}, func(cl *cluster) {
			cl.beginReplacing(a)
			cl.crash(dead...)
			cl.requireStuck(cl.runningIDs()[0])
		})
	}
}

func TestRandomFaultsDuringReplacements(t *testing.T) { randomFaultsDuringReplacements(t, 0, 6) }

func randomFaultsDuringReplacements(t *testing.T, from, to uint64) {
	for seed := from; seed < to; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			o, run := options{groups: 1, budget: 8 << 10 << (seed % 3 * 3), seed: seed, joint: true}, (*storm).runWhileMoving
			if seed%2 == 1 {
				o.witnesses, run = witnessed.witnesses, (*storm).runWhileReshuffling
			}
			simulate(t, o, func(cl *cluster) {
				s := storm{cluster: cl, servers: cl.runningIDs(), random: rand.New(rand.NewPCG(seed, 3)), backups: map[NodeID][]image{}}
				run(&s)
				s.converge()
				s.readers.Wait()
			})
		})
	}
}
