package shard

import (
	"bytes"
	"cmp"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

// This file has a shard's part in long actions: their reports' way to the inbox, and the alarm for one that is late.

// outsideRun stands for the outside system in the index of releases. No real run has this id, so none is waited for or orphans its work.
const outsideRun = 0

// acceptedTopic is the outcome in the topic of a run's word that its call was accepted.
const acceptedTopic = 'a'

// aboutOutside gives each state its own topic, so that a report which contradicts another is kept. Strays share one, since they can name any release.
func aboutOutside(id string, report *tesselv1.OutsideReport) topic {
	return keyRoom().outside(id, report)
}

func (k rowKey) outside(id string, report *tesselv1.OutsideReport) topic {
	t := k.tag('o').text(id).tag(byte(report.State))
	if report.Stray {
		return t.number(0)
	}
	return t.number(report.Token.Release.Position)
}

// waitingEnding returns the first outside report in the inbox that will settle a commitment, or nil.
func (v *view) waitingEnding(h *head, c *tesselv1.Commitment, format uint32) *tesselv1.OutsideReport {
	var first *tesselv1.InboxItem
	consider := func(item *tesselv1.InboxItem) {
		report := item.GetReport()
		settles := report.GetCommitment() == c.Id && report.GetOutside() != nil && commitment.BearingOf(c, report.GetOutside(), format) == commitment.Settles
		if settles && (first == nil || item.Sequence < first.Sequence) {
			first = item
		}
	}
	switch {
	case h.InboxItems == 0 || c.ReportWithinMs == 0 || c.State.Settled():
	case c.Repeats == 0:
		for _, state := range []tesselv1.CommitmentState{tesselv1.CommitmentState_FULFILLED, tesselv1.CommitmentState_CANCELLED} {
			consider(v.waiting(h, aboutOutside(c.Id, &tesselv1.OutsideReport{Token: &tesselv1.Token{Release: c.Release}, State: state})))
		}
	default: // It may be on any of the calls, and the topics cannot be scanned.
		v.inboxRows(h, h.InboxFloor, func(_, value []byte) bool {
			if bytes.Contains(value, []byte(c.Id)) {
				consider(decode[tesselv1.InboxItem](value))
			}
			return first == nil
		})
	}
	return first.GetReport().GetOutside()
}

// judgeOutside says whether a report is news for the inbox.
func (m *Machine) judgeOutside(h *head, row *commitment.Record, report *tesselv1.OutsideReport) bool {
	c := row.Commitment
	if m.follows(rejectedStepsLeaveEvidence) {
		commitment.VouchForOfflineCall(c, report, m.format)
		if report.KeptUnixMs != 0 {
			reportBy := report.KeptUnixMs + int64(c.ReportWithinMs)
			if commitment.BearingOf(c, report, m.format) != commitment.Strays {
				m.commitments.noteUnsavedWork(h, row, report.By, reportBy)
			}
			if c.Acceptance != nil && reportBy < m.wallUnixMS {
				return false
			}
		}
	}
	m.commitments.noteAgreement(row, report)
	bearing := commitment.BearingOf(c, report, m.format)
	report.Stray = bearing == commitment.Strays
	if row.Orphaned != "" && commitment.Accepted.Has(c) && (bearing == commitment.Renews || bearing == commitment.Settles) {
		row.Reassured = m.follows(wordOfWorkIsTraced)
		m.commitments.reassure(row)
	}
	if bearing == commitment.Renews {
		// The inbox holds one such report, which an offline tractor may have taken long ago.
		old := silenceKey(row)
		row.HeardUnixMs = m.dateWord(h, row, report)
		m.alarms.move(old, silenceKey(row), 0)
		m.commitments.timeSilence(c)
		m.commitments.amend(row)
	}
	return commitment.OnOutsideReport(c, report, m.format) != nil
}

// dateWord returns when work was last said to go on. It gives that time to the report, and to any like it that waits in its place.
func (m *Machine) dateWord(h *head, row *commitment.Record, report *tesselv1.OutsideReport) int64 {
	if !m.follows(wordOfWorkIsTraced) {
		return m.wallUnixMS
	}
	report.KeptUnixMs = min(max(cmp.Or(report.KeptUnixMs, m.wallUnixMS), row.HeardUnixMs), m.wallUnixMS)
	if item := m.waiting(h, aboutOutside(row.Commitment.Id, report)); item != nil {
		item.GetReport().GetOutside().KeptUnixMs = report.KeptUnixMs
		m.write(inboxKey(h.subject, item.Sequence), item)
	}
	return report.KeptUnixMs
}

// traceDoubt comes just before a change is applied to a record.
func (s *commitmentStore) traceDoubt(row *commitment.Record, change *commitment.Change) {
	if change.GetRelease() || change.GetSettle() != nil {
		row.Reassured = false
	} else if change.GetAccept() != nil && row.Orphaned != "" {
		row.Reassured = s.follows(wordOfWorkIsTraced)
	}
}

func silenceKey(row *commitment.Record) rowKey { return keyRoom().silence(row) }

func (k rowKey) silence(row *commitment.Record) rowKey {
	c := row.GetCommitment()
	if !commitment.Accepted.Has(c) {
		return nil
	}
	return k.due(max(commitment.ReportBy(c), row.HeardUnixMs+int64(c.ReportWithinMs))).text(c.Subject).tag(silenceAlarm).last(c.Id)
}

// moveSilence moves the alarm of a commitment whose record, or nil, is replaced. A new acceptance needs a new notice, even for the same time.
func (s *commitmentStore) moveSilence(before, after *commitment.Record) {
	old, next := silenceKey(before), silenceKey(after)
	if commitment.ReportBy(before.GetCommitment()) != commitment.ReportBy(after.Commitment) {
		s.alarms.move(old, nil, 0)
		old = nil
	}
	s.alarms.move(old, next, 0)
	if old == nil || next == nil {
		s.timeSilence(after.Commitment)
	}
}

// timeSilence begins or ends a second wait for a report, by the shard's own clock. Clocks that were ahead may have dated the first.
func (s *commitmentStore) timeSilence(c *tesselv1.Commitment) {
	switch wait := (retry{silenceAlarm, c.Subject, c.Id}); {
	case !s.follows(silenceIsTimed):
	case commitment.Accepted.Has(c):
		s.retries.set(wait, *s.retries.clock+uint64(commitment.LongestSilence(c).Milliseconds()), outsideRun)
	default:
		s.retries.clear(wait)
	}
}

func aboutSilence(notice *tesselv1.Silence) topic {
	return topic{'l'}.number(uint64(notice.ReportByUnixMs)).last(notice.Commitment)
}

// noteSilence shows the doubt at once, since the holder may be out of reach. Only a tractor knows what it has heard on board.
func (sc *timerStore) noteSilence(h *head, id string) {
	row := sc.commitments.named(h.subject, id)
	c := row.Commitment
	if sc.follows(silenceIsTimed) { // Whichever wait has run out ends the other.
		sc.alarms.move(silenceKey(row), nil, 0)
		sc.commitments.retries.clear(retry{silenceAlarm, h.subject, id})
	}
	notice := &tesselv1.Silence{Commitment: id, ReportByUnixMs: commitment.ReportBy(c)}
	if !c.Promise.GetOnBoard() && sc.waitingEnding(h, c, sc.format) == nil {
		sc.commitments.orphan(row, commitment.WhySilent(c))
	}
	sc.inboxes.enqueueOnce(h, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Silence{Silence: notice}})
	sc.save(h)
}

// withoutWords takes the text off what a commitment keeps of its reports and its stop.
func withoutWords(c *tesselv1.Commitment) {
	if c.Acceptance != nil {
		c.Acceptance = &tesselv1.Acceptance{ReportBy: c.Acceptance.ReportBy}
	}
	if stop := c.Stop; stop != nil {
		c.Stop = &tesselv1.Stop{Answer: stop.Answer, Call: stop.Call, InDoubt: stop.InDoubt}
	}
	if stray := c.StrayReport; stray != nil {
		c.StrayReport = &tesselv1.OutsideReport{Token: stray.Token, State: stray.State}
	}
}

func checkAcceptance(a *tesselv1.Acceptance) *tesselv1.Refusal {
	if a.ReportBy == nil {
		return invalid("an acceptance needs a time for its report")
	}
	return cmp.Or(checkName("who accepted it", a.By), checkText("a reason", a.Reason, limits.FailureBytes), checkTime(a.ReportBy))
}

func checkOutside(r *tesselv1.OutsideReport, reasonBytes, dataBytes int) *tesselv1.Refusal {
	if r.Token.GetRelease() == nil || !r.State.Settled() && r.State != tesselv1.CommitmentState_OPEN {
		return invalid("a report needs a token, and must be OPEN, FULFILLED or CANCELLED")
	}
	return cmp.Or(checkName("who reported", r.By), checkText("a reason", r.Reason, reasonBytes), checkSize("a report's data", len(r.Data), dataBytes))
}
