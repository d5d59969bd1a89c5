//go:build long && linux

package blackbox

import (
	"context"
	"math/rand/v2"
	"syscall"
	"time"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

const oldDisk, emptyDisk = "old disk", "empty disk"

// blow is one fault, which is over when do returns.
type blow struct {
	kind string
	do   func()
}

// deal plays the blows in shuffled rounds, so that a short run has most kinds.
func (s *site) deal(ctx context.Context, rng *rand.Rand, target func() string, blows []blow) {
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

func restart(d time.Duration, all ...*process) {
	for _, p := range all {
		p.askToStop(syscall.SIGKILL)
	}
	for _, p := range all {
		p.kill()
	}
	time.Sleep(d)
	for _, p := range all {
		p.start()
	}
}

func freeze(d time.Duration, all ...*process) {
	for _, p := range all {
		p.signal(syscall.SIGSTOP)
	}
	time.Sleep(d)
	for _, p := range all {
		p.signal(syscall.SIGCONT)
	}
}

func (p *process) restartAfter(s syscall.Signal, meanwhile func()) {
	p.stop(s)
	meanwhile()
	p.start()
}

// harmServers lets one disk at a time forget, and only once every shard has three current copies.
func (s *site) harmServers(ctx context.Context, rng *rand.Rand) {
	for _, p := range s.servers {
		p.restartAfter(syscall.SIGKILL, p.backUp)
	}
	var a, b *process
	while := func() time.Duration { return between(rng, 100, 3500) }
	whole := func() bool { return s.expect("every shard to have three copies", s.unwell) }
	forget := func(empty bool) func() {
		return func() {
			if whole() {
				a.restartAfter(syscall.SIGKILL, func() { a.forget(empty) })
			}
		}
	}
	blows := []blow{
		{"kill", func() { restart(while(), a) }},
		{"kill and back up", func() { a.restartAfter(syscall.SIGKILL, a.backUp) }},
		{"kill two", func() { restart(while(), a, b) }},
		{"kill all", func() { restart(0, s.servers...) }},
		{"kill all, one returns late", func() { s.killAllBut(a, while()+2*time.Second) }},
		{"freeze", func() { freeze(while(), a) }},
		{"freeze briefly", func() { freeze(between(rng, 300, 700), a) }},
		{"freeze two", func() { freeze(while(), a, b) }},
		{"SIGTERM", func() { a.restartAfter(syscall.SIGTERM, func() {}) }},
		{"drain until safe to stop", func() { s.drain(a, func() { s.expect("a drain", func() error { return s.unsafeToStop(a) }) }) }},
		{"kill in a drain", func() { s.drain(a, func() { restart(while(), pick(rng, a, b)) }) }},
		{oldDisk, forget(false)},
		{emptyDisk, forget(true)},
		{"one away, and an old disk", func() {
			if whole() {
				b.restartAfter(syscall.SIGKILL, func() {
					time.Sleep(while())
					a.restartAfter(syscall.SIGKILL, func() { a.forget(false) })
					time.Sleep(while() + 2*time.Second)
				})
			}
		}},
	}
	if len(s.servers) > 3 {
		blows = append(blows, blow{"away until replaced", func() { restart(between(rng, 30000, 35000), a) }})
	}
	s.deal(ctx, rng, func() string {
		order := rng.Perm(len(s.servers))
		a, b = s.servers[order[0]], s.servers[order[1]]
		return a.name + " (second: " + b.name + ")"
	}, blows)
}

func (s *site) killAllBut(late *process, d time.Duration) {
	var others []*process
	for _, p := range s.servers {
		if p != late {
			others = append(others, p)
		}
	}
	late.askToStop(syscall.SIGKILL)
	restart(0, others...)
	restart(d, late)
}

func (s *site) drain(p *process, meanwhile func()) {
	req := &pb.ServerRequest{Server: p.name}
	s.expect("a drain to be decided", func() error {
		_, err := ask(s.anyServer().admin.DrainServer, req)
		return err
	})
	meanwhile()
	s.expect("an undrain", func() error {
		_, err := ask(s.anyServer().admin.UndrainServer, req)
		return err
	})
}

func (s *site) harmTractor(ctx context.Context, rng *rand.Rand, tr *tractor) {
	while := func() { pause(ctx, between(rng, 300, 4000)) }
	cut := func(meanwhile func()) func() {
		return func() {
			tr.set(pick(rng, reset, silent, deaf))
			while()
			meanwhile()
			tr.set(linked)
		}
	}
	dock := func() { _ = s.move(&pb.MoveSubjectRequest{Subject: tr.subject, ToAnyServer: true}) }
	thenUndock := func(first func()) func() {
		return func() {
			first()
			while()
			s.undock(tr)
		}
	}
	reboot := func() { tr.restartAfter(syscall.SIGKILL, func() {}) }
	forget := func(empty bool) func() {
		return cut(func() { tr.restartAfter(syscall.SIGKILL, func() { tr.forget(empty) }); while() })
	}
	blows := []blow{
		{"cut", cut(func() {})},
		{"freeze", func() { freeze(between(rng, 300, 4000), tr.process) }},
		{"dock", thenUndock(dock)},
		{"dock, then cut", thenUndock(func() { dock(); cut(func() {})() })},
		{"undock, then cut", func() { thenUndock(dock)(); cut(func() {})() }},
	}
	if tr.name != gentle {
		blows = append(blows,
			blow{"kill", reboot},
			blow{"SIGTERM", func() { tr.restartAfter(syscall.SIGTERM, while) }},
			blow{"reboot offline", cut(func() { reboot(); while() })},
			blow{"kill while docking", thenUndock(func() { dock(); reboot() })},
			blow{"take over", thenUndock(func() { s.takeOver(tr.subject) })},
			blow{"take over offline", thenUndock(cut(func() { s.takeOver(tr.subject); while() }))},
			blow{"lapse", cut(func() { pause(ctx, 11*time.Second) })})
	}
	if tr.name == forgetful {
		backUp := func() { tr.restartAfter(syscall.SIGKILL, tr.backUp) }
		backUp()
		blows = append(blows, blow{"back up offline", cut(backUp)}, blow{oldDisk, forget(false)}, blow{emptyDisk, forget(true)})
	}
	s.deal(ctx, rng, func() string { return tr.name }, blows)
}

func (s *site) shuffleSubjects(ctx context.Context, rng *rand.Rand) {
	var subject string
	s.deal(ctx, rng, func() string {
		subject = pick(rng, s.subjects[:plainSubjects]...)
		return subject
	}, []blow{
		{"move", func() { _ = s.move(&pb.MoveSubjectRequest{Subject: subject, To: pick(rng, s.servers...).name}) }},
		{"unpin", func() { _ = s.move(&pb.MoveSubjectRequest{Subject: subject}) }},
		{"take over", func() { s.takeOver(subject) }},
	})
}

func (s *site) move(req *pb.MoveSubjectRequest) error {
	req.By = "test"
	_, err := ask(s.anyServer().admin.MoveSubject, req)
	return err
}

func (s *site) undock(tr *tractor) {
	s.expect("an undock", func() error { return s.move(&pb.MoveSubjectRequest{Subject: tr.subject, To: tr.name}) })
}

func (s *site) takeOver(subject string) {
	via := s.anyServer()
	before, err := ask(via.subjects.Describe, &pb.DescribeRequest{Subject: subject})
	if err != nil || before.Epoch == 0 {
		return
	}
	after, err := ask(via.admin.TakeOverSubject, &pb.TakeOverSubjectRequest{Subject: subject, Epoch: before.Epoch, By: "test", Reason: "a fault"})
	if err == nil {
		note(s.recorder, &s.Takeovers, takeover{subject, before.Epoch, after.Position})
	}
}
