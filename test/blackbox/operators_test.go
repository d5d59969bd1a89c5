//go:build long && linux

package blackbox

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/test/blackbox/office"
)

// decide is an operator, who cancels some open commitments and rules truthfully on some in doubt.
func (s *system) decide(ctx context.Context, rng *rand.Rand) {
	var last *pb.Commitment
	for pause(ctx, between(rng, 50, 200)) {
		if last != nil {
			s.look(last.Subject, last.Id, false)
		}
		via := pick(rng, s.servers...)
		if rng.IntN(20) == 0 {
			s.cancelLate(via, pick(rng, s.subjects...))
		}
		page, err := ask(via.subjects.ListCommitments, &pb.ListCommitmentsRequest{
			States: []pb.CommitmentState{pick(rng, pb.CommitmentState_OPEN, pb.CommitmentState_IN_DOUBT)}})
		if err != nil || len(page.Commitments) == 0 {
			continue
		}
		switch last = pick(rng, page.Commitments...); {
		case last.State == pb.CommitmentState_OPEN:
			s.cancel(via, last)
		case last.Promise.Action != office.Sensor: // Nobody can find out what became of such a call.
			s.ruleTwice(rng, via, last)
		}
	}
}

func (s *system) noteDecided(start time.Duration, decided *pb.Decided) {
	if c := decided.GetCommitment(); c != nil {
		note(s.recorder, &s.Sights, sight{span: s.since(start), Subject: c.Subject, ID: c.Id, Commitment: c})
	}
}

func (s *system) cancel(via *node, c *pb.Commitment) {
	note(s.recorder, &s.Cancels, c.Id)
	start := s.now()
	decided, _ := ask(via.subjects.CancelCommitment, &pb.CancelCommitmentRequest{Subject: c.Subject, Id: c.Id, By: claimedName, Reason: "not needed"})
	s.noteDecided(start, decided)
}

// cancelLate takes a subject's oldest fulfilled commitment, whose entries are soon sealed.
func (s *system) cancelLate(via *node, subject string) {
	page, _ := ask(via.subjects.ListCommitments, &pb.ListCommitmentsRequest{Subject: subject, States: []pb.CommitmentState{pb.CommitmentState_FULFILLED}, Limit: 1})
	for _, c := range page.GetCommitments() {
		s.cancel(via, c)
		s.look(c.Subject, c.Id, false)
	}
}

// ruleTwice sends two rulings that agree but for their reasons, at once or a little apart.
func (s *system) ruleTwice(rng *rand.Rand, via *node, c *pb.Commitment) {
	state := pb.CommitmentState_CANCELLED
	if acted, _ := s.crane.inquire(c.IdempotencyKey); acted {
		state = pb.CommitmentState_FULFILLED
	}
	var both sync.WaitGroup
	for _, via := range []*node{via, s.near(c.Subject)} {
		r := ruling{ID: c.Id, State: state, Reason: fmt.Sprint("look number ", rng.Uint64())}
		both.Go(func() {
			start := s.now()
			decided, err := ask(via.subjects.ResolveCommitment, &pb.ResolveCommitmentRequest{
				Subject: c.Subject, Id: c.Id, State: state, By: claimedName, Reason: r.Reason, IdempotencyKey: c.IdempotencyKey, ReleasedAt: c.Release.GetPosition(), EchoMs: c.EchoMs})
			r.Answer, r.Refusal = decided, receiptOf(nil, err).GetRefusal()
			note(s.recorder, &s.Rulings, r)
			s.noteDecided(start, decided)
		})
		time.Sleep(pick(rng, 0, 2*time.Millisecond, 30*time.Millisecond))
	}
	both.Wait()
}

// tendParked is an operator, who has parked work tried again and discards some letters.
func (s *system) tendParked(ctx context.Context, rng *rand.Rand) {
	for s.Office && pause(ctx, between(rng, 100, 600)) {
		via := pick(rng, s.servers...)
		page, err := ask(via.subjects.ListParked, &pb.ListParkedRequest{})
		if err != nil || len(page.Parked) == 0 {
			continue
		}
		p := pick(rng, page.Parked...)
		var l office.Letter
		if json.Unmarshal(p.Item.GetMessage().GetData(), &l) != nil || l.Text == office.Insult || rng.IntN(2) == 0 {
			_, _ = ask(via.subjects.RetryParked, &pb.RetryParkedRequest{Subject: p.Subject})
			continue
		}
		answer, err := ask(via.subjects.DiscardParked, &pb.DiscardParkedRequest{Subject: p.Subject, Id: p.Id, By: claimedName, Reason: "not needed"})
		note(s.recorder, &s.Discards, discard{l.Text, err == nil && !answer.Pending})
	}
}
