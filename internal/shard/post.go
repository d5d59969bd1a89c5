package shard

import (
	"cmp"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func (m *Machine) post(p *pb.Post) *pb.Result {
	switch {
	case p.Item.GetRequest() != nil:
		return m.postRequest(p)
	case p.Item.GetMove() != nil && p.Token != 0:
		return refuse(m.underToken(p.Subject, p.Token, func(*pb.DecisionRow) *tesselv1.Refusal { return m.postMove(p.Subject, p.Item) }))
	case p.Item.GetMove() != nil && m.overtaken(p.Subject, p.Seen):
		return refuse(refusal.New(refusal.Moving, "%s was moved or taken over meanwhile", p.Subject))
	case p.Item.GetMove() != nil:
		return refuse(m.postMove(p.Subject, p.Item))
	}
	if refused := m.checkInTime(p); refused != nil {
		return refuse(refused)
	}
	if p.Item.GetEndEcho() != nil && m.follows(echoesAreDated) {
		return m.postEchoEnding(p)
	}
	if refused := m.checkReportRoom(p); refused != nil {
		return refuse(refused)
	}
	return m.postNote(p)
}

// postNote takes a report, a ruling or a wish to cancel.
func (m *Machine) postNote(p *pb.Post) *pb.Result {
	id, refused := m.checkNote(p.Item)
	if refused = cmp.Or(checkSubject(p.Subject), refused, checkCommitmentID(id), checkSize("the item", p.Item.SizeVT(), limits.EntryBytes)); refused != nil {
		return refuse(refused)
	}
	h, isReport := m.head(p.Subject), p.Item.GetReport() != nil
	row, known := m.commitments.findOrRecall(h, id, isReport)
	if row == nil {
		switch row = m.commitments.standIn(h, id); {
		case !known, isReport && (row != nil || m.commitments.mayBeShed(h.subject, id) != nil):
			return nil
		case row == nil:
			return refuse(noCommitment(p.Subject, id))
		}
	}
	var news bool
	switch item := p.Item.Item.(type) {
	case *tesselv1.InboxItem_Report:
		news, refused = m.judgeReport(h, row, item)
	case *tesselv1.InboxItem_Ruling:
		if item.Ruling.DismissContradiction && m.follows(contradictionsAreListed) {
			m.commitments.unlistContradiction(h.subject, id)
			break
		}
		item.Ruling.Settlement.Basis = tesselv1.Basis_RULING
		news, refused = commitment.JudgeRuling(m.withRuling(h, commitment.Shown(row)), item.Ruling, !m.follows(commitmentsAreStrict))
		if news && item.Ruling.Settlement.State == tesselv1.CommitmentState_CANCELLED && m.follows(reportsAreNotOvertaken) && m.commitments.heldForReport(h, row.Commitment) {
			news, refused = false, wrongState("commitment %s cannot be cancelled, since a report on it waits for its holder", id)
		}
		if news {
			refused = cmp.Or(m.outboxes.checkKeyIsDecided(h, row.Commitment), m.checkNotStarted(h, row.Commitment, item.Ruling.Settlement))
			news = refused == nil
		}
	default:
		news, refused = commitment.JudgeWish(row.Commitment, m.format)
	}
	switch {
	case news && h.Retired:
		m.commitments.takeLateNote(row, p.Item)
	case news:
		// The item may still be waiting after the settlement.
		if p.Item.Needs() != "" && (isTransient(row) || wasShed(row)) {
			m.commitments.amend(row)
		}
		m.inboxes.enqueueOnce(h, p.Item)
		m.save(h)
	}
	return refuse(refused)
}

// judgeReport says whether evidence is news, by whichever route it came, and leaves it as the inbox should have it.
func (m *Machine) judgeReport(h *head, row *commitment.Record, item *tesselv1.InboxItem_Report) (bool, *tesselv1.Refusal) {
	c := row.Commitment
	m.commitments.noteStart(row, item.Report)
	if outside := item.Report.GetOutside(); outside != nil {
		return m.judgeOutside(h, row, outside), nil
	}
	if item.Report.GetChecked() != nil {
		return commitment.OnReport(c, item.Report, shardAsHolder{m.format}) != nil, nil
	}
	if m.endCall(h, item.Report); m.follows(commitmentsAreStrict) {
		item.Report = commitment.Weigh(c, item.Report)
	}
	if commitment.OnLateAnswer(commitment.WithoutMisdatedWait(c, time.UnixMilli(m.wallUnixMS)), item.Report, m.format) != nil {
		return true, nil
	}
	return commitment.JudgeReport(c, item.Report)
}

// postMove leaves a wish for the holder, or for the next one if there is none.
func (m *Machine) postMove(subject string, item *tesselv1.InboxItem) *tesselv1.Refusal {
	wish := item.GetMove()
	to := wish.HandOver.GetTo()
	if refused := cmp.Or(checkSubject(subject), checkPin(to), checkReason(wish.HandOver.GetReason())); refused != nil {
		return refused
	}
	h := m.head(subject)
	switch earlier := m.waiting(h, aboutMove()).GetMove(); {
	case h.Retired:
		return Retired(subject)
	case wish.Epoch < h.Epoch:
		return refusal.New(refusal.Moving, "%s has moved since epoch %d", subject, wish.Epoch)
	case wish.Epoch > h.Epoch || h.Epoch == 0:
		return wrongState("%s is under epoch %d, not %d", subject, h.Epoch, wish.Epoch)
	case to != "" && m.follows(setAsideSubjectsMove) && m.setAside(h) != nil:
		// No host would take it up to hand it over, and a tractor may well be able to run it.
		if item := m.waiting(h, aboutMove()); item != nil {
			m.inboxes.dequeue(h, item)
		}
		m.oust(h, &pb.Takeover{To: to, Reason: wish.HandOver.Reason})
		m.save(h)
	case earlier != nil && earlier.HandOver.GetTo() != to:
		return refusal.New(refusal.Moving, "%s has yet to make an earlier move", subject)
	case earlier == nil && h.Run == 0 && h.rare().PinnedTo == to:
		// It has been handed over as wished, so this is a repeat.
	case earlier == nil:
		m.inboxes.enqueue(h, item)
		m.save(h)
	}
	return nil
}

func noCommitment(subject, id string) *tesselv1.Refusal {
	return refusal.New(refusal.NotFound, "%s has no commitment %q", subject, id)
}

// checkNote checks the form of a report, ruling or wish, and says which commitment it is on.
func (a *applying) checkNote(item *tesselv1.InboxItem) (string, *tesselv1.Refusal) {
	switch item := item.GetItem().(type) {
	case *tesselv1.InboxItem_Report:
		return item.Report.Commitment, a.checkReport(item.Report)
	case *tesselv1.InboxItem_Ruling:
		if item.Ruling.Settlement.GetBy() == "" {
			return "", invalid("a ruling must say who made it")
		}
		return item.Ruling.Commitment, checkSettlement(item.Ruling.Settlement)
	case *tesselv1.InboxItem_Cancel:
		return item.Cancel.Commitment, cmp.Or(checkName("who cancels it", item.Cancel.By), checkReason(item.Cancel.Reason))
	default:
		return "", invalid("only a request, report, ruling or wish to cancel can be posted")
	}
}

func (a *applying) checkReport(report *tesselv1.Report) *tesselv1.Refusal {
	switch outcome := report.Outcome.(type) {
	case *tesselv1.Report_Settled:
		if basis := outcome.Settled.Basis; basis != tesselv1.Basis_REPORT && basis != tesselv1.Basis_UNSTARTED {
			return invalid("a report cannot have the basis %s", basis)
		}
		return checkSettlement(outcome.Settled)
	case *tesselv1.Report_Unknown:
		return checkReason(outcome.Unknown)
	case *tesselv1.Report_Accepted:
		if a.follows(actionsMayBeLong) {
			return cmp.Or(checkName("who accepted it", outcome.Accepted.By), checkReason(outcome.Accepted.Reason), checkTime(outcome.Accepted.ReportBy))
		}
	case *tesselv1.Report_Checked:
		if checked := outcome.Checked; a.follows(findingsAreKept) && checked.GetEnding().GetBasis() == tesselv1.Basis_LOOKUP {
			return cmp.Or(checkReason(checked.IdempotencyKey), checkSettlement(checked.Ending))
		}
	case *tesselv1.Report_Outside:
		if a.follows(actionsMayBeLong) {
			return checkOutside(outcome.Outside, limits.ReasonBytes, limits.RequestBytes)
		}
	}
	if !report.GetUnstarted() {
		return invalid("the report has no outcome")
	}
	return nil
}
