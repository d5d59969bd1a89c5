package decide

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/shard"
)

// checkRetirement also holds for the handlers that follow one which retires, in the same step. Only the shard knows of parked work.
func (d *Draft) checkRetirement(out *kind.Output) *tesselv1.Refusal {
	if !out.Retire && d.step.Entry.Retires == nil {
		return nil
	}
	timers, questions := d.timersAfter(out.Timers)
	if (d.in.Timer != "" || d.in.Question.Answers()) && d.wasParked {
		timers.count, questions.count = 0, 0 // The others may be parked for this one.
	}
	if obstacle := shard.Obstacle(d.host.OnTractor(), int64(d.view.owed.count+len(out.Opens)), int64(timers.count), int64(questions.count)); obstacle != "" {
		return shard.CannotRetire(d.view.subject, obstacle)
	}
	if d.defersRetirement() {
		return nil
	}
	return d.cannotRetire
}

// defersRetirement is false for a request's handler, whose caller can be refused.
func (d *Draft) defersRetirement() bool {
	return !d.decidesRequest() && shard.MayRetireLater(d.view.subject, d.cannotRetire)
}

func (d *Draft) retire() {
	if d.defersRetirement() {
		d.step.Entry.RetiresLater = true
	} else {
		d.step.Entry.Retires, d.step.Entry.OvertakenRulings = new(tesselv1.Retirement), d.lastRulings
	}
}

// EndWith gives the rulings that the shard has asked the step to record, if it is the subject's last.
func (d *Draft) EndWith(rulings []*tesselv1.OvertakenRuling) { d.lastRulings = rulings }
