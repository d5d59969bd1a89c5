package host

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/host/decide"
)

// finding is what this host has learnt of a commitment from the outside system, and has yet to record.
type finding struct {
	commitment string
	// wakes is as in a request.
	wakes uint32
	evidence
}

// evidence has a type for each sort of finding.
type evidence interface {
	// bearsOn takes its commitment as that stands now, or nil.
	bearsOn(c *tesselv1.Commitment) bool
	record(d *decide.Draft, c *tesselv1.Commitment)
}

// checkedKey is the key that a check asked about.
type checkedKey string

func (k checkedKey) bearsOn(c *tesselv1.Commitment) bool {
	return (commitment.InDoubt | commitment.Settled).Has(c) && c.IdempotencyKey == string(k)
}

// foundEnded is a check's word that the action was done, or that its key is closed.
type foundEnded struct {
	checkedKey
	ending *tesselv1.Settlement
}

func (f foundEnded) record(d *decide.Draft, c *tesselv1.Commitment) { d.Evidence(c, f.ending) }

// foundAtWork is a check's word that the work is under way.
type foundAtWork struct {
	checkedKey
	acceptance *tesselv1.Acceptance
}

func (f foundAtWork) record(d *decide.Draft, c *tesselv1.Commitment) { d.AtWork(c, f.acceptance) }

// heardOnBoard is an outside report that a tractor was given. It needs no doubt or key.
type heardOnBoard struct{ report *tesselv1.Report }

// A report that could only be shown is left to the site.
func (h heardOnBoard) bearsOn(c *tesselv1.Commitment) bool {
	return commitment.Unsettled.Has(c) && commitment.BearingOf(c, h.report.GetOutside()) != commitment.Strays
}

func (h heardOnBoard) record(d *decide.Draft, c *tesselv1.Commitment) { d.Report(c, h.report) }

func (a *incarnation) addFinding(id string, e evidence) {
	a.findings = append(a.findings, &finding{commitment: id, wakes: a.wakes, evidence: e})
}

func (a *incarnation) hasFinding(id string) bool {
	return slices.ContainsFunc(a.findings, func(found *finding) bool { return found.commitment == id })
}
