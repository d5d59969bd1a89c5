//go:build long && linux

package blackbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

const (
	shortLife = 2 * time.Second
	// lateness is what the docs allow beyond a request's life: 10 s for the hop that is held up, and 5 s and an election for a restart.
	lateness = 16 * time.Second
	// longCut outlasts both, so that a request which runs when it heals is late.
	longCut = shortLife + lateness + 2*time.Second
	// wanderer is the subject that changeMind alone moves.
	wanderer = home + "/log/box-3"
)

// cutForLong cuts one server off, and gives it requests with a short life that nobody sends again.
func (m *machine) cutForLong(rng *rand.Rand) {
	at := m.site(home)
	var via *node
	m.expect("a server that answers", func() error {
		via = pick(rng, at.servers...)
		_, err := ask(via.subjects.Describe, &pb.DescribeRequest{Subject: wanderer})
		return err
	})
	others := slices.DeleteFunc(slices.Concat(at.names(), m.Workers), func(name string) bool { return name == via.name })
	start := m.now()
	var all sync.WaitGroup
	m.network.sever(&cut{how: pick(rng, reset, silent, silent), these: []string{via.name}, others: others}, func() {
		for i := range 60 {
			tag := fmt.Sprint("held-up-", i)
			q := request{Tag: tag, ID: tag, Subject: pick(rng, m.stationary(home)...), Events: 1, QueueSeconds: uint32(shortLife.Seconds())}
			patience := pick(rng, 300*time.Millisecond, 2*longCut)
			m.noteRequest(q)
			note(m.recorder, &m.HeldUp, heldUp{tag, time.Now()})
			all.Go(func() { m.attempt(via, q, send, patience) })
			time.Sleep(between(rng, 0, 50))
		}
		time.Sleep(start + longCut + 2*time.Second - m.now())
	})
	note(m.recorder, &m.Faults, fault{m.since(start), "cut a server off for long", via.name})
	all.Wait()
}

// changeMind is an operator, who gives up on one move, asks for another, and then watches that the second stands.
func (s *system) changeMind(ctx context.Context, rng *rand.Rand) {
	at := s.site(home)
	token := func() (uint64, error) {
		t, err := ask(at.anyServer().admin.BeginDecision, &pb.BeginDecisionRequest{Subject: wanderer})
		return t.GetToken(), err
	}
	for pause(ctx, between(rng, 100, 500)) {
		hosts := rng.Perm(len(at.servers))
		first := &pb.MoveSubjectRequest{Subject: wanderer, To: at.servers[hosts[0]].name, By: claimedName}
		second := &pb.MoveSubjectRequest{Subject: wanderer, To: at.servers[hosts[1]].name, By: claimedName}
		var err error
		if first.Token, err = token(); err != nil {
			continue
		}
		delayed := rng.IntN(2) == 0 // The call arrives only after the second, as if the network had held it.
		if !delayed {
			brief, cancel := context.WithTimeout(ctx, pick(rng, 2*time.Millisecond, 300*time.Millisecond))
			_, _ = at.anyServer().admin.MoveSubject(brief, first)
			cancel()
		}
		if second.Token, err = token(); err != nil || s.move(second) != nil {
			continue
		}
		start := s.now()
		if from := s.onceAt(ctx, second.To); from.GetPosition() > 0 {
			if delayed {
				note(s.recorder, &s.Overtaken, overtaken{first.String(), s.move(first) == nil})
			}
			pause(ctx, between(rng, 500, 3000))
			if d, err := ask(s.near(wanderer).subjects.Describe, &pb.DescribeRequest{Subject: wanderer}); err == nil {
				note(s.recorder, &s.Stays, stay{second.To, from.Position, d.Position, d.Epoch == from.Epoch && d.Holder != nil, d.PinnedTo})
			}
		}
		note(s.recorder, &s.Faults, fault{s.since(start), "move after a change of mind", wanderer})
	}
}

// onceAt waits briefly for the wanderer to be pinned to a host with no move pending, and otherwise gives nil.
func (s *system) onceAt(ctx context.Context, host string) *pb.Description {
	for looks := 0; looks < 10 && pause(ctx, 100*time.Millisecond); looks++ {
		d, err := ask(s.near(wanderer).subjects.Describe, &pb.DescribeRequest{Subject: wanderer})
		if err == nil && d.InboxCount == 0 && d.PinnedTo == host {
			return d
		}
	}
	return nil
}
