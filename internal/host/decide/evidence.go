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
	if report.GetSettled() == nil { // So no handler runs, and the only change is to c.
		d.notBefore = report.NotBefore
		defer func() { d.notBefore = nil }()
	}
	switch outcome := shard.Weigh(c, report).Outcome.(type) {
	case *tesselv1.Report_Settled:
		// What refused a call that was in doubt may have been a closed key.
		if settled := outcome.Settled; settled.State == tesselv1.CommitmentState_CANCELLED && d.needsFreshKey(c) {
			d.freshKey(c, tesselv1.Basis_REPORT, settled.Reason)
		} else {
			d.Evidence(c, settled)
		}
	case *tesselv1.Report_Unknown:
		if Released(c) {
			d.doubt(c.Id, outcome.Unknown)
		}
	case *tesselv1.Report_Unstarted:
		// A report that came after its run ended is behind the notice, so it finds the commitment in doubt.
		const reason = "its run ended without starting it"
		switch {
		case d.needsFreshKey(c):
			d.freshKey(c, tesselv1.Basis_REPORT, reason)
		case Released(c), InDoubt(c) && c.EchoMs == 0:
			d.HandBack(c.Id)
		case c.EchoMs == 0:
			d.Evidence(c, unstarted(d.host.Self().Name, reason))
		}
	}
}

// needsFreshKey reports whether a commitment whose one call had no effect can go on, but not under its key.
func (d *Draft) needsFreshKey(c *tesselv1.Commitment) bool {
	return InDoubt(c) && c.Promise.Key == "" && c.EchoMs == 0 && c.Repeats == 0 && !c.CancelRequested && d.host.MayHaveClosedKey(c)
}

func (d *Draft) freshKey(c *tesselv1.Commitment, basis tesselv1.Basis, reason string) {
	d.change(&tesselv1.CommitmentChange{Id: c.Id, Change: &tesselv1.CommitmentChange_FreshKey{FreshKey: shard.NextKey(c, basis, reason)}})
}

// Evidence settles a commitment, or has it go on if its key is closed and the runtime can
// make another. If an operator has ruled otherwise, it flags the commitment.
func (d *Draft) Evidence(c *tesselv1.Commitment, evidence *tesselv1.Settlement) {
	closed := evidence.Basis == tesselv1.Basis_LOOKUP && evidence.State == tesselv1.CommitmentState_CANCELLED
	switch chosen := c.Promise.Key != ""; {
	case closed && (c.Reopened || c.EchoMs > 0 && !chosen):
		// It may have run under another key.
	case !closed && evidence.Basis == tesselv1.Basis_LOOKUP && shard.KeyMayBeRivals(c):
		// The key was used, which does not say by whom.
	case c.State.Settled():
		d.contradict(c, evidence)
	case closed && chosen:
		evidence = evidence.CloneVT()
		evidence.Basis = tesselv1.Basis_KEY_CLOSED
		d.settle(c.Id, evidence)
	case closed && !c.CancelRequested:
		d.freshKey(c, evidence.Basis, evidence.Reason)
	default:
		d.settle(c.Id, evidence)
	}
}

func (d *Draft) contradict(c *tesselv1.Commitment, evidence *tesselv1.Settlement) {
	if c.Settlement.GetBasis() == tesselv1.Basis_RULING && c.State != evidence.State && c.Contradiction == nil {
		// The view holds unsettled commitments only, so it does not change.
		entry := &d.step.Entry
		entry.Commitments = append(entry.Commitments,
			&tesselv1.CommitmentChange{Id: c.Id, Change: &tesselv1.CommitmentChange_Contradict{Contradict: evidence}})
	}
}
