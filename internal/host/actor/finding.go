package actor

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

// checkedCall is what a check asked about.
type checkedCall struct {
	id, key string
	// release is nil for an echo, whose key another call may have used.
	release *tesselv1.Release
}

func (k checkedCall) bearsOn(c *tesselv1.Commitment) bool {
	return (commitment.InDoubt | commitment.Settled).Has(c) && c.IdempotencyKey == k.key
}

// foundEnded is a check's word that the action was done, or that its key is closed.
type foundEnded struct {
	checkedCall
	ending *tesselv1.Settlement
}

func (f foundEnded) record(d *decide.Draft, c *tesselv1.Commitment) { d.Evidence(c, f.ending) }

// foundAtWork is a check's word that the work is under way.
type foundAtWork struct {
	checkedCall
	acceptance *tesselv1.Acceptance
}

func (f foundAtWork) record(d *decide.Draft, c *tesselv1.Commitment) { d.AtWork(c, f.acceptance) }

// heardOnBoard is an outside report that a tractor was given. It needs no doubt or key.
type heardOnBoard struct {
	report *tesselv1.Report
	format uint32
}

// A report that could only be shown is left to the site.
func (h heardOnBoard) bearsOn(c *tesselv1.Commitment) bool {
	return commitment.Unsettled.Has(c) && commitment.BearingOf(c, h.report.GetOutside(), h.format) != commitment.Strays
}

func (h heardOnBoard) record(d *decide.Draft, c *tesselv1.Commitment) { d.Report(c, h.report) }

// passOn sends an ending that no step of this host will have to the inbox. e may be nil.
// Work under way is told again, and so is a report that has had no answer.
func (a *Subject) passOn(e evidence) {
	if found, ended := e.(foundEnded); ended {
		a.post(commitment.FromCheck(found.id, found.key, found.ending))
	}
}

func (a *Subject) addFinding(id string, e evidence) {
	a.findings = append(a.findings, &finding{commitment: id, wakes: a.wakes, evidence: e})
}

func (a *Subject) hasFinding(id string) bool {
	return slices.ContainsFunc(a.findings, func(found *finding) bool { return found.commitment == id })
}
