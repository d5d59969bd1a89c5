package multiraft

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestRandomFaultsWithWitnesses(t *testing.T) { randomFaultsWithWitnesses(t, 0, 12) }

func TestRandomFaultsWithASpare(t *testing.T) { randomFaultsOn(t, withSpare, 0, 6) }

func TestRandomFaultsWithNoSpare(t *testing.T) { randomFaultsOn(t, withNoSpare, 0, 6) }

func randomFaultsWithWitnesses(t *testing.T, from, to uint64) { randomFaultsOn(t, witnessed, from, to) }

func randomFaultsOn(t *testing.T, site options, from, to uint64) {
	for seed := from; seed < to; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			o := site
			o.groups, o.budget, o.seed = 2-int(seed%2), 8<<10<<(seed%3*3), seed
			simulate(t, o, func(cl *cluster) {
				s := storm{cluster: cl, servers: cl.runningIDs(), random: rand.New(rand.NewPCG(seed, 3)), backups: map[NodeID][]image{}}
				if seed%2 == 1 {
					s.runWhileReshuffling()
				} else {
					s.run()
					s.requireComeback()
				}
				s.converge()
				s.readers.Wait()
			})
		})
	}
}

// outage keeps one server away for long enough that the rest do without it.
func (s *storm) outage(away NodeID) {
	s.calm()
	if s.random.IntN(2) == 0 {
		s.isolate(s.any())
		s.load(4)
	}
	for group := range GroupID(s.groups) {
		s.use(group)
	}
	time.Sleep(time.Duration(s.random.IntN(16)) * hop)
	s.heal()
	if s.random.IntN(2) == 0 {
		s.tear(s.random.IntN(3)*50, s.servers...)
		s.start(except(s.servers, away)...)
	} else {
		s.isolate(away)
	}
	if id := s.any(); id != away {
		s.rollBack(id)
	}
	time.Sleep(sealAfter)
	s.load(30)
}

// requireComeback demands progress after a power cut that one server does not return from, unless the site must wait for all.
func (s *storm) requireComeback() {
	s.converge()
	s.node(s.any()).slow("sync", 5*time.Millisecond)
	for range s.random.IntN(20) {
		s.use(GroupID(s.random.IntN(s.groups)))
		time.Sleep(hop)
	}
	s.tear(s.random.IntN(3)*50, s.servers...)
	away := s.any()
	if s.start(except(s.servers, away)...); s.spares(away) == NoSpares {
		time.Sleep(sealAfter)
		s.start(away)
	}
}

func (s *storm) runWhileReshuffling() {
	s.start(except([]NodeID{d}, s.runningIDs()...)...)
	s.servers = s.runningIDs()
	s.runWhile(s.reshuffle)
}

// reshuffle keeps moving group 0's replicas and witnesses among the servers, at random.
func (s *storm) reshuffle(ctx context.Context) (changes int) {
	random := rand.New(rand.NewPCG(s.seed, 4))
	for ; ctx.Err() == nil; time.Sleep(time.Duration(random.IntN(6)) * tickInterval) {
		leader := s.leader(0)
		if leader == nil {
			time.Sleep(tickInterval)
			continue
		}
		g := leader.group(0)
		voters := g.Status().Voters
		spare := except(s.servers, voters...)
		random.Shuffle(len(spare), func(i, j int) { spare[i], spare[j] = spare[j], spare[i] })
		limited, cancel := context.WithTimeout(ctx, time.Second)
		var err error
		switch {
		case random.IntN(2) == 0:
			err = g.SetWitnesses(limited, spare[:min(random.IntN(10), MaxWitnesses)])
		case len(voters) > minVoters:
			err = g.Remove(limited, voters[random.IntN(len(voters))])
		default:
			if err = g.AddLearner(limited, spare[0]); err == nil {
				err = s.promote(limited, g, spare[0])
			}
		}
		if cancel(); err == nil {
			changes++
		}
	}
	return changes
}

// stillForgetful reports whether the server that last forgot has yet to make up for it.
func (s *storm) stillForgetful() bool {
	n := s.node(s.forgetful)
	if n == nil {
		return true
	}
	for group := range GroupID(s.groups) {
		lost := s.lost[group]
		now, flushed := s.testimony(n.id, group)
		if lost.voted && n.group(group).Status().Recovering || lost.term > 0 && !flushed || now.term < lost.term || now.end.before(lost.end) {
			return true
		}
	}
	return false
}

// duties is what a server that forgets may have promised one group.
type duties struct {
	voted bool
	testimony
}

func (s *storm) noteDuties(id NodeID) {
	if s.forgetful != id {
		s.lost = map[GroupID]duties{}
	}
	s.forgetful = id
	for group := range GroupID(s.groups) {
		lost := s.lost[group]
		t, _ := s.testimony(id, group)
		lost.term, lost.end = max(lost.term, t.term), later(lost.end, t.end)
		lost.voted = lost.voted || len(s.witnesses) == 0 || slices.Contains(s.founders, id) || s.node(id).group(group).Status().Term > 0
		s.lost[group] = lost
	}
}
