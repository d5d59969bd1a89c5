package checker_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// haul is a long action that is accepted at 2 s.
type haul struct {
	*run
	q *request
}

func (h haul) changeAt(when time.Duration, change *v1.CommitmentChange) {
	change.Id = h.q.commitment()
	h.append(box, &v1.Entry{Time: timestamppb.New(time.Unix(0, int64(at(when)))), Commitments: []*v1.CommitmentChange{change}})
}

func (h haul) doubtAt(when time.Duration, reason string) haul {
	h.changeAt(when, &v1.CommitmentChange{Change: &v1.CommitmentChange_Doubt{Doubt: reason}})
	return h
}

func (h haul) reports(outcome v1.ReportCommitmentRequest_Outcome, when time.Duration, how record.Report) haul {
	how.At, how.Answered, how.Step, how.Commitment, how.Outcome = at(when), at(when), h.q.Step, h.q.commitment(), uint8(outcome)
	h.add(&how)
	return h
}

// ends has it reported done at 5 s, and settled so.
func (h haul) ends() haul {
	h.reports(v1.ReportCommitmentRequest_DONE, 5*sec, record.Report{}).settle(h.q, fulfilled, v1.Basis_OUTSIDE_REPORT)
	h.list(h.q, fulfilled)
	return h
}

func TestTheRulesOfLongActions(t *testing.T) {
	const failed = v1.ReportCommitmentRequest_FAILED
	accept := func() *v1.CommitmentChange {
		return &v1.CommitmentChange{Change: &v1.CommitmentChange_Accept{Accept: new(v1.Acceptance)}}
	}
	for _, c := range []struct {
		breach string
		play   func(haul)
	}{
		{"", func(h haul) { h.doubtAt(4*sec, "no report came").ends() }},
		{"", func(h haul) {
			h.ends().reports(failed, 6*sec, record.Report{Refused: true}).reports(failed, 3*sec, record.Report{Stray: true, Refused: true})
			h.changeAt(6*sec, &v1.CommitmentChange{Change: &v1.CommitmentChange_Contradict{Contradict: new(v1.Settlement)}})
			h.changeAt(6*sec, &v1.CommitmentChange{Change: &v1.CommitmentChange_StrayReport{StrayReport: new(v1.OutsideReport)}})
		}},
		{"its report is not late", func(h haul) { h.doubtAt(3*sec, "no report came").ends() }},
		{"its report is not late", func(h haul) { h.doubtAt(4*sec, "its run ended").ends() }},
		{"its report is not late", func(h haul) { h.changeAt(time.Hour, accept()); h.list(h.q, v1.CommitmentState_IN_DOUBT) }},
		{"though its report is late", func(h haul) { h.list(h.q, v1.CommitmentState_OPEN) }},
		{"whose work was accepted", func(h haul) { h.handBack(h.q); h.ends() }},
		{"though it is not released", func(h haul) { h.ends().changeAt(6*sec, accept()) }},
		{"than the first with its token", func(h haul) { h.settle(h.q, fulfilled, v1.Basis_OUTSIDE_REPORT); h.list(h.q, fulfilled) }},
		{"no release was taken", func(h haul) { h.reports(failed, 3*sec, record.Report{Stray: true}).ends() }},
		{"no release is not shown", func(h haul) { h.reports(failed, 3*sec, record.Report{Stray: true, Refused: true}).ends() }},
		{"a settlement is not shown", func(h haul) { h.ends().reports(failed, 6*sec, record.Report{Refused: true}) }},
		{"sound report was refused", func(h haul) { h.ends().reports(v1.ReportCommitmentRequest_DONE, 6*sec, record.Report{Refused: true}) }},
		{"settled nothing", func(h haul) {
			h.doubtAt(4*sec, "no report came").reports(failed, 5*sec, record.Report{}).list(h.q, v1.CommitmentState_IN_DOUBT)
		}},
	} {
		h := haul{run: newRun(t)}
		h.q = h.send(box, 0)
		h.q.Commit = true
		h.receipt(h.q, h.write(h.q), record.Saved, ms)
		h.release(h.q)
		h.act(h.q)
		h.changeAt(2*sec, accept())
		c.play(h)
		h.requireBreach(c.breach)
	}
}
