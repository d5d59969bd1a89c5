package decide

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Report records what a run did with its release. c is the commitment as it
// stands, settled or not, and may be nil.
func (d *Draft) Report(c *tesselv1.Commitment, report *tesselv1.Report) {
	if !shard.Concerns(report, c) {
		return
	}
	switch outcome := report.Outcome.(type) {
	case *tesselv1.Report_Settled:
		d.Evidence(c, outcome.Settled)
	case *tesselv1.Report_Unknown:
		if Released(c) {
			d.doubt(c.Id, outcome.Unknown)
		}
	case *tesselv1.Report_Unstarted:
		// A report that came after its run ended is behind the notice, so it finds the commitment in doubt.
		if Released(c) {
			d.HandBack(c.Id)
		} else {
			d.Evidence(c, unstarted(d.host.Self().Name, "its run ended without starting it"))
		}
	}
}

// Evidence settles a commitment or, if an operator has ruled otherwise, flags it.
func (d *Draft) Evidence(c *tesselv1.Commitment, evidence *tesselv1.Settlement) {
	if c.Reopened && evidence.State != tesselv1.CommitmentState_FULFILLED {
		return // It may have run under another key.
	}
	if !c.State.Settled() {
		d.settle(c.Id, evidence)
		return
	}
	if c.Settlement.GetBasis() == tesselv1.Basis_RULING && c.State != evidence.State && c.Contradiction == nil {
		// The view holds unsettled commitments only, so it does not change.
		entry := &d.step.Entry
		entry.Commitments = append(entry.Commitments,
			&tesselv1.CommitmentChange{Id: c.Id, Change: &tesselv1.CommitmentChange_Contradict{Contradict: evidence}})
	}
}
