package multiraft

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRandomFaults(t *testing.T) { randomFaults(t, 0, 12) }

func randomFaults(t *testing.T, from, to uint64) {
	for seed := from; seed < to; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			moving := seed%2 == 1
			simulate(t, options{groups: 2 - int(seed%2), budget: 8 << 10 << (seed % 3 * 3), seed: seed}, func(cl *cluster) {
				s := storm{cluster: cl, servers: cl.founders, random: rand.New(rand.NewPCG(seed, 2)), backups: map[NodeID][]image{}}
				if moving {
					s.runWhileMoving()
				} else {
					s.run()
				}
				s.converge()
				s.readers.Wait()
			})
		})
	}
}

// storm throws random faults at a cluster under load. Any server may crash at
// any time, but only one at a time forgets what it had flushed: two copies are
// all that an acknowledgement promises.
type storm struct {
	*cluster
	servers   []NodeID
	random    *rand.Rand
	backups   map[NodeID][]image
	forgetful NodeID
	lost      map[GroupID]duties
	resumes   []func()
	readers   sync.WaitGroup
	// rejoins has servers take themselves for rolled back now and then.
	rejoins bool
}

func (s *storm) any() NodeID { return s.servers[s.random.IntN(len(s.servers))] }

func (s *storm) run() {
	for range 60 {
		if s.witnesses != nil && s.random.IntN(6) == 0 {
			s.outage(s.any())
		}
		s.fault(s.any())
		s.load(12)
	}
	s.calm()
}

func (s *storm) load(most int) {
	for range s.random.IntN(most) {
		s.use(GroupID(s.random.IntN(s.groups)))
		time.Sleep(time.Duration(s.random.Int64N(int64(time.Millisecond) << s.random.IntN(9))))
	}
}

func (s *storm) runWhileMoving() {
	s.servers = []NodeID{a, b, c, d}
	s.start(d)
	s.runWhile(s.rotate)
}

func (s *storm) runWhile(change func(context.Context) int) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	changes := make(chan int, 1)
	go func() { changes <- change(ctx) }()
	s.run()
	s.converge()
	time.Sleep(5 * time.Second)
	cancel()
	require.Positive(s.t, <-changes)
}

// use writes and reads on every node that believes that it leads.
func (s *storm) use(id GroupID) {
	for _, n := range s.running() {
		if n.group(id).Status().Leader != n.id {
			continue
		}
		n.propose(id, s.nextValue(s.random.IntN(2000)))
		before := s.histories[id].acknowledged()
		s.readers.Go(func() {
			if n.group(id).Barrier(context.Background()) == nil {
				requireAll(s.t, n.machine(id).snapshot().Values, before)
			}
		})
	}
}

func (s *storm) calm() {
	s.heal()
	for _, resume := range s.resumes {
		resume()
	}
	for _, id := range s.servers {
		if s.node(id) == nil {
			s.start(id)
		}
	}
}

func (s *storm) fault(id NodeID) {
	n, other := s.node(id), s.any()
	if n == nil {
		s.start(id)
		return
	}
	if s.rejoins && s.random.IntN(4) == 0 {
		s.readers.Go(func() { _ = n.engine.Rejoin() }) // Its disk may be stalled, and it may crash.
		return
	}
	switch s.random.IntN(14) {
	case 0:
		s.tear(s.random.IntN(3)*50, id)
	case 1:
		s.tear(s.random.IntN(3)*50, id)
		s.start(id)
	case 2, 3:
		s.rollBack(id)
	case 4, 5:
		s.backups[id] = append(s.backups[id], s.backup(id))
	case 6:
		s.isolate(id)
	case 7:
		s.cut(id, other)
	case 8:
		s.resumes = append(s.resumes, n.stall([]string{"sync", "sync", "apply", "flush", "imported"}[s.random.IntN(5)]))
	case 9:
		s.set(func() { s.rough = true })
		n.slow("sync", time.Duration(s.random.IntN(20))*time.Millisecond)
	case 10:
		n.group(GroupID(s.random.IntN(s.groups))).Transfer(other)
	default:
		s.calm()
	}
}

func (s *storm) rollBack(id NodeID) {
	if s.forgetful != 0 && s.forgetful != id && s.stillForgetful() {
		return
	}
	s.noteDuties(id)
	choices := append([]image{emptyImage()}, s.backups[id]...)
	s.restartFrom(id, choices[s.random.IntN(len(choices))])
}
