package checker_test

import (
	"testing"
	"time"

	v1 "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

func (h haul) cancelAt(when time.Duration) haul {
	h.changeAt(when, &v1.CommitmentChange{Change: &v1.CommitmentChange_CancelRequested{CancelRequested: true}})
	return h
}

func (h haul) heardAt(when time.Duration) haul {
	h.changeAt(when, &v1.CommitmentChange{Change: &v1.CommitmentChange_Stop{Stop: &v1.Stop{Answer: v1.Stop_HEARD}}})
	return h
}

func TestTheRulesOfStops(t *testing.T) {
	var released uint64
	stop := func(h haul, when time.Duration, answered bool) haul {
		h.add(&record.Stop{At: at(when), Step: h.q.Step, Key: h.q.key(), Commitment: h.q.commitment(), Released: released, Answered: answered})
		return h
	}
	staysInDoubt := func(h haul) { h.doubtAt(5*sec, "no report came").list(h.q, v1.CommitmentState_IN_DOUBT) }
	for _, c := range []struct {
		breach string
		play   func(haul)
	}{
		{"", func(h haul) { stop(stop(h.cancelAt(3*sec), 3*sec, false), 4*sec, true).heardAt(4 * sec).ends() }},
		{"", func(h haul) { staysInDoubt(stop(h.cancelAt(3*sec), 3*sec, true)) }},
		{"nobody cancelled it", func(h haul) { stop(h, 3*sec, true).ends() }},
		{"before it was cancelled", func(h haul) { stop(h.cancelAt(4*sec), 3*sec, true).ends() }},
		{"names no release", func(h haul) { released++; stop(h.cancelAt(3*sec), 3*sec, true).ends() }},
		{"never did", func(h haul) { stop(h.cancelAt(3*sec), 3*sec, false).heardAt(4 * sec).ends() }},
		{"not waiting for the end of a cancel", func(h haul) { h.heardAt(3 * sec).ends() }},
		{"until it answered", func(h haul) { staysInDoubt(stop(h.cancelAt(3*sec), 3*sec, false)) }},
		{"until it answered", func(h haul) { staysInDoubt(stop(h.cancelAt(-sec), -sec, true)) }},
		{"its action was started", func(h haul) {
			stop(h.cancelAt(3*sec), 3*sec, true).settle(h.q, v1.CommitmentState_CANCELLED, v1.Basis_REPORT)
			h.list(h.q, v1.CommitmentState_CANCELLED)
		}},
	} {
		h := haul{run: newRun(t)}
		h.expecting("stops: true\nload: [{to: subjects, rate: 0.00001}]")
		h.q = h.send(box, 0)
		h.q.Commit = true
		h.receipt(h.q, h.write(h.q), record.Saved, ms)
		h.release(h.q)
		released = uint64(len(h.journals[box].entries))
		h.act(h.q)
		h.changeAt(2*sec, &v1.CommitmentChange{Change: &v1.CommitmentChange_Accept{Accept: new(v1.Acceptance)}})
		c.play(h)
		h.requireBreach(c.breach)
	}
}
