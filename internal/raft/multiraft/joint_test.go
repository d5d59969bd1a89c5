package multiraft

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (cl *cluster) promote(ctx context.Context, g *Group, id NodeID) error {
	if status := g.Status(); cl.joint {
		return g.PromoteInPlaceOf(ctx, id, status.Voters[status.Commit%minVoters])
	}
	return g.Promote(ctx, id)
}

func (cl *cluster) beginReplacingA() {
	cl.start(d)
	cl.change((*Group).AddLearner, d)
	cl.change(func(g *Group, ctx context.Context, id NodeID) error { return g.PromoteInPlaceOf(ctx, id, a) }, d)
	cl.converge()
}

func TestAReplacementOutlivesThePairOrAnyOneVoter(t *testing.T) {
	for _, dead := range [][]NodeID{{a, d}, {a}, {b}, {d}} {
		for _, removed := range []NodeID{a, d} {
			t.Run(fmt.Sprint(dead, " die, and ", removed, " is removed"), func(t *testing.T) {
				simulate(t, options{}, func(cl *cluster) {
					cl.beginReplacingA()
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
			cl.beginReplacingA()
			cl.crash(dead...)
			cl.requireStuck(cl.runningIDs()[0])
		})
	}
}

// The two voters that stay are a quorum of the joint membership. Without one of them, the other two would be a quorum too.
func TestAGroupDoesNotSplitWhenAVoterThatWasToStayIsRemoved(t *testing.T) {
	for heard := range uint64(5) {
		t.Run(fmt.Sprint("the two hear of ", heard, " commits"), func(t *testing.T) {
			simulate(t, options{}, func(cl *cluster) {
				cl.beginReplacingA()
				stays, last, split := func(id NodeID) bool { return id == b || id == c }, cl.status(a).Commit+heard, false
				cl.only(func(to NodeID, m message) bool {
					split = split || m.raft.GetCommit() > last
					return !split || stays(to) == stays(m.from)
				})
				for range 20 {
					ctx, cancel := context.WithTimeout(context.Background(), tickInterval)
					require.NotErrorIs(t, cl.node(a).group(0).Remove(ctx, c), ErrBadChange)
					cancel()
					for _, n := range cl.running() {
						n.propose(0, cl.nextValue(0))
					}
					time.Sleep(3 * tickInterval)
				}
				cl.heal()
				cl.converge()
				cl.change((*Group).Remove, c)
				cl.converge()
				require.Equal(t, []NodeID{a, b, d}, cl.leader(0).group(0).Status().Voters)
			})
		})
	}
}

func TestAVoterThatWasToStayIsRemovedThoughItIsDead(t *testing.T) {
	for _, o := range []options{{}, witnessed} {
		simulate(t, o, func(cl *cluster) {
			cl.beginReplacingA()
			cl.crash(c)
			cl.change((*Group).Remove, c)
			cl.crash(a, b, d)
			cl.start(a, b, d)
			cl.converge()
			require.Equal(t, []NodeID{a, b, d}, cl.leader(0).group(0).Status().Voters)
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
