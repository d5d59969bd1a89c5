package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

// facts is what the rules of commitments need to know of the step.
func (d *draft) facts() commitment.Step {
	return commitment.Step{Entry: d.entry, Taken: d.taken, Granted: d.granted, Live: d.live, Rebooted: d.rebooted, ByTractor: d.byTractor, FirstRules: d.firstRules, KnowsTerms: d.knowsTerms, GivesUpDoubts: d.givesUpDoubts}
}

func (s *commitmentStore) edit(d *draft, id string) *edit[commitment.Record] {
	if known := d.commitments.find(id); known != nil {
		return known
	}
	key := d.changed
	if len(d.commitments.list) > 0 || key == (hashmap.Print{}) {
		key = hashmap.OfString(id)
	}
	e := d.commitments.add(id, s.borrow(d, id, key))
	e.print = key
	return e
}

// draft checks a step's changes, and works out the records that they leave. It changes nothing.
func (s *commitmentStore) draft(d *draft) *tesselv1.Refusal {
	s.open.Recycle()
	step, opened := d.facts(), d.head.Opened
	step.Format = s.format
	for i, change := range d.entry.Commitments {
		e := s.edit(d, change.Id)
		if change.GetOpen() == nil && e.after.GetCommitment().GetPromise() == nil && !s.bringBack(d.head, e) {
			return wrongState("commitment %s has yet to be read", change.Id)
		}
		if reason := step.Forbids(e.after, change); reason != "" {
			return wrongState("change %d, to commitment %s, is not allowed: %s", i, change.Id, reason)
		}
		if d.head.InboxItems > 0 {
			if refused := s.checkOrder(d, change, e.after.GetCommitment()); refused != nil {
				return refused
			}
		}
		if row := d.room.editable(e); row.Reassured || row.Orphaned != "" {
			s.traceDoubt(row, change)
		}
		commitment.Apply(e.after, d.room.made.reuse(), d.head.subject, change, d.entry)
		if !s.follows(handBacksAreNoted) {
			e.after.Commitment.HandedBack = false
		}
		s.draftRetry(d, change, e.after)
		if change.GetOpen() != nil {
			opened++
			e.after.Ordinal, e.after.OpenedUnixNs = opened, s.openingTime(d.entry)
			if s.folds() {
				e.after.OpeningIndex = uint32(opened - d.head.Opened - 1)
			}
		}
		if c := e.after.Commitment; c.Promise.GetKey() != "" {
			s.draftClaim(d, i, change, c)
		}
	}
	if d.weighCommitments(); d.taken == nil {
		return nil
	}
	for _, row := range s.noticed(d) {
		if refused := step.CheckHeeded(d.current(row)); refused != nil {
			return refused
		}
	}
	return nil
}

// noticed returns the commitments on which the item that a step takes may be the only word.
func (s *commitmentStore) noticed(d *draft) []*commitment.Record {
	var id string
	switch notice, retry, report := d.taken.GetRunEnded(), d.taken.GetHandlerRetry(), d.taken.GetReport(); {
	case notice != nil:
		return s.releasedTo(notice.Run, d.head.subject)
	case retry != nil && retry.Commitment != d.retried:
		id = retry.Commitment
	case report.GetUnstarted():
		id = report.Commitment
	default:
		return nil
	}
	return []*commitment.Record{s.named(d.head.subject, id)}
}

// draftRetry keeps the time of the next try in the row only under the first rules, which went by the leader's wall clock.
func (s *commitmentStore) draftRetry(d *draft, change *tesselv1.CommitmentChange, after *commitment.Record) {
	if change.GetHandlerRetried() {
		d.retried = change.Id
	}
	switch failures := after.Commitment.HandlerFailures; {
	case failures == 0, change.HandlerFailure != "" && s.follows(retriesGoByTheShardsClock):
		after.RetryUnixMs = 0
	case change.HandlerFailure != "":
		after.RetryUnixMs = s.wallUnixMS + backoff(failures, lastRetry).Milliseconds()
	}
}

// current returns a stored commitment as the step leaves it.
func (d *draft) current(row *commitment.Record) *commitment.Record {
	if e := d.commitments.find(row.Commitment.Id); e != nil {
		return e.after
	}
	return row
}

func weighCommitment(row *commitment.Record) usage {
	if !isUnsettled(row) {
		return usage{}
	}
	return usage{1, int64(row.Commitment.Promise.SizeVT())}
}

func (d *draft) weighCommitments() { d.moreUnsettled = d.commitments.growth(weighCommitment) }

func (d *draft) checkUnsettledRoom() *tesselv1.Refusal {
	return checkRoom("unsettled commitments", usage{d.head.UnsettledItems, d.head.UnsettledBytes}, d.moreUnsettled, usage{limits.Unsettled, limits.UnsettledBytes})
}

// confirmRelease is the last word before an action starts that has been in doubt. A holder
// may have left that doubt before it saw a ruling, a wish or a report, and a tractor cannot be refused for it.
func (m *Machine) confirmRelease(c *pb.Confirm) *tesselv1.Refusal {
	if c.Commitment == "" {
		return nil
	}
	h, owed := m.head(c.Subject), m.commitments.find(c.Subject, c.Commitment).GetCommitment()
	switch {
	case owed.GetState() != tesselv1.CommitmentState_OPEN || owed.Release.GetPosition() != c.ReleasedAt:
		return wrongState("the commitment is no longer open under that release")
	case owed.CancelRequested, m.waiting(h, aboutRuling(owed.Id)) != nil, m.waiting(h, aboutCancel(owed.Id)) != nil:
		return wrongState("a ruling or a cancel comes first")
	case m.commitments.heldForReport(h, owed):
		return wrongState("a report comes first")
	}
	return nil
}
