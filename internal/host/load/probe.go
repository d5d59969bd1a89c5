package load

import (
	"errors"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
)

// errAwaitsProbe ends a fetch whose probe follows an earlier one. That may be long in coming, so the load gives up its place meanwhile.
var errAwaitsProbe = errors.New("the state may be rebuilt only under a probe")

// awaitProbe returns nil once the state may be rebuilt. That is suspected only on a young host, or after the death of
// one that did not hold the subject, so an ordinary failover pays nothing.
func (l *Load) awaitProbe() error {
	t := l.shard
	switch {
	case l.probe != nil || t.Policy.Marks != nil:
	case crashguard.Unended(l.Image.Trials, pb.TrialInput_JOURNAL_INPUT) != nil:
		return errAwaitsProbe
	case (l.Repeats && (t.guard.Young() || l.Image.AnotherFell) || t.guard.Blamed(l.Subject)) && l.View.Begins() && l.Image.Position > 0:
		if l.probe = t.guard.Local(l.probeNote()); l.probe != nil {
			return nil
		}
		probe, saved := t.guard.NewProbe(l.probeNote(), nil, nil, true), make(chan bool, 1)
		t.guard.Begin(probe, func() { saved <- true })
		if !base.Await(t.Ctx, saved) {
			return t.Ctx.Err()
		}
		l.probe = probe
	}
	return nil
}

func (l *Load) probeNote() *pb.Trial {
	return &pb.Trial{Subject: l.Subject, Input: pb.TrialInput_JOURNAL_INPUT}
}

// resumeWithProbe queues the load again once its probe has begun. It keeps no image meanwhile, since thousands may wait.
func (l *Load) resumeWithProbe() {
	t, last := l.shard, crashguard.Unended(l.Image.Trials, pb.TrialInput_JOURNAL_INPUT)
	l.Image, l.View = nil, nil
	probe := t.guard.NewProbe(l.probeNote(), last, nil, true)
	t.guard.Begin(probe, func() {
		l.probe = probe
		t.pool.Submit(base.JobFunc(l.try))
	})
}
