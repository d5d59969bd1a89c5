//go:build long && linux

package blackbox

import (
	"context"
	"math/rand/v2"
	"slices"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/test/blackbox/office"
)

// blow is one fault or move, which is over when do returns.
type blow struct {
	kind string
	do   func()
}

// deal plays the blows in shuffled rounds, so that a short run has most kinds.
func (s *system) deal(ctx context.Context, rng *rand.Rand, target func() string, blows []blow) {
	for {
		for _, i := range rng.Perm(len(blows)) {
			if !pause(ctx, between(rng, 300, 3000)) {
				return
			}
			name, start := target(), s.now()
			blows[i].do()
			note(s.recorder, &s.Faults, fault{s.since(start), blows[i].kind, name})
		}
	}
}

func (s *system) drain(n *node, meanwhile func()) {
	req := &pb.ServerRequest{Server: n.name}
	early, _ := ask(s.site(n.site).anyServer().admin.BeginDecision, &pb.BeginDecisionRequest{Server: n.name})
	s.expect("a drain to be decided", func() error {
		_, err := ask(s.site(n.site).anyServer().admin.DrainServer, req)
		return err
	})
	meanwhile()
	s.expect("an undrain", func() error {
		_, err := ask(s.site(n.site).anyServer().admin.UndrainServer, req)
		return err
	})
	if early != nil {
		late := &pb.ServerRequest{Server: n.name, Token: early.Token}
		_, err := ask(s.site(n.site).anyServer().admin.DrainServer, late)
		note(s.recorder, &s.Overtaken, overtaken{"drain " + late.String(), err == nil})
	}
}

func (s *system) drainUntilSafe(n *node) { s.drain(n, func() { s.expect("a drain", n.unsafeToStop) }) }

func (s *system) shuffleSubjects(ctx context.Context, rng *rand.Rand) {
	var subject string
	others := slices.DeleteFunc(slices.Clone(s.boxes), func(box string) bool { return box == wanderer })
	s.deal(ctx, rng, func() string {
		subject = pick(rng, others...)
		return subject
	}, []blow{
		{"move", func() { _ = s.move(&pb.MoveSubjectRequest{Subject: subject, To: pick(rng, s.hostsFor(subject)...)}) }},
		{"unpin", func() { _ = s.move(&pb.MoveSubjectRequest{Subject: subject}) }},
		{"take over", func() { s.takeOver(subject) }},
	})
}

// hostsFor names the hosts that a subject can be moved to, those of other sites too.
func (s *system) hostsFor(subject string) []string {
	if kindOf(subject) == office.Clerk {
		return slices.Clone(s.Workers)
	}
	var names []string
	for _, n := range s.servers {
		if n.site == siteOf(subject) {
			names = append(names, n.name)
		} else {
			names = append(names, n.site+"."+n.name)
		}
	}
	return names
}

func (s *system) move(req *pb.MoveSubjectRequest) error {
	req.By = claimedName
	_, err := ask(s.near(req.Subject).admin.MoveSubject, req)
	return err
}

func (s *system) dock(tr *tractor) {
	_ = s.move(&pb.MoveSubjectRequest{Subject: tr.subject, ToAnyServer: true})
}

func (s *system) undock(tr *tractor) {
	s.expect("an undock", func() error { return s.move(&pb.MoveSubjectRequest{Subject: tr.subject, To: tr.name}) })
}

func (s *system) takeOver(subject string) {
	via := s.near(subject)
	before, err := ask(via.subjects.Describe, &pb.DescribeRequest{Subject: subject})
	if err != nil || before.Epoch == 0 {
		return
	}
	after, err := ask(via.admin.TakeOverSubject, &pb.TakeOverSubjectRequest{Subject: subject, Epoch: before.Epoch, By: claimedName, Reason: "a fault"})
	if err == nil {
		note(s.recorder, &s.Takeovers, takeover{subject, before.Epoch, after.Position})
	}
}
