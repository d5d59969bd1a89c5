package shard

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
)

// A tractor that has rebooted with no link knows only a time that has passed, and marks what it records with its uptime.
// An upload has the uptime at which it was sent, so the shard can date all that is of the same boot.
// Of an earlier boot it assumes the worst: that work ended as late as it can have, and that word of work is as old as it can be.

// datingBy has the commands of an upload go by its uptime, which may be nil, until done is called.
func (a *applying) datingBy(sent *tesselv1.Uptime) (done func()) {
	a.uploadSent = sent
	return func() { a.uploadSent = nil }
}

// date is the site's time at a moment of the uploading tractor's, or 0 if that was in an earlier boot.
func (a *applying) date(moment *tesselv1.Uptime) (unixMS int64) {
	if age, known := commitment.Age(moment, a.uploadSent); known {
		return a.wallUnixMS - age.Milliseconds()
	}
	return 0
}

// MarkUndated notes how long an entry meant a timer to wait from a moment, which may be nil.
func MarkUndated(set *tesselv1.SetTimer, entry *tesselv1.Entry, moment *tesselv1.Uptime) {
	if moment == nil || set.Timer.Due == nil || set.Timer.Question.GetUnanswered() {
		return
	}
	if wait := set.Timer.Due.AsTime().UnixMilli() - entry.Time.AsTime().UnixMilli(); wait > 0 {
		set.Undated, set.WaitMs = moment.CloneVT(), wait
	}
}

// dateStep comes before the record that an undated step leaves is stored. Its outcome handler has run, so lateness is only flagged.
func (s *commitmentStore) dateStep(d *draft, e *edit[commitment.Record]) {
	if !s.follows(undatedStepsAreDated) || s.mirrors {
		return
	}
	c := e.after.Commitment
	if commitment.Accepted.Has(c) {
		e.after.HeardUnixMs = max(e.after.HeardUnixMs, s.date(c.Acceptance.Undated))
	}
	if _, timedOnBoard := commitment.Age(c.Promise.GetUndated().GetMade(), d.entry.Undated); timedOnBoard {
		return
	}
	latest := s.date(d.entry.Undated)
	if latest == 0 { // It was before the present boot.
		latest = s.wallUnixMS - int64(s.uploadSent.GetMs())
	}
	if deadline := c.Promise.GetDeadline(); deadline != nil && isUnsettled(e.before) && c.State.Settled() && !c.Overdue && latest > deadline.AsTime().UnixMilli() {
		c.Overdue, e.after.FoundLate = true, true
	}
}

// dateRejected gives word of work in a rejected step the wait that it would have had, had its tractor known the time. accepted may be nil.
func (a *applying) dateRejected(c *tesselv1.Commitment, accepted *tesselv1.Acceptance) {
	if heard := a.date(accepted.GetUndated()); heard != 0 && a.follows(undatedStepsAreDated) {
		accepted.ReportBy = timestamppb.New(time.UnixMilli(max(heard+int64(c.ReportWithinMs), accepted.ReportBy.AsTime().UnixMilli())))
	}
}

// dateKept is the same for word that a tractor has only kept. report may be nil.
func (a *applying) dateKept(report *tesselv1.OutsideReport) {
	if report.GetUndated() != nil && a.follows(undatedStepsAreDated) {
		report.KeptUnixMs, report.Undated = max(report.KeptUnixMs, a.date(report.Undated)), nil
	}
}
