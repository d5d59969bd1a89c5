package shard

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

// draft is a step that is being checked. It gathers what the step would
// change, and nothing is written until all of it has passed.
type draft struct {
	head  *head
	entry *tesselv1.Entry
	// A tractor cannot know what reached the shard while it was away.
	byTractor bool
	// stale says that its tractor's chain is from before an abandonment.
	stale bool
	// firstRules says that commitmentsAreStrict does not apply.
	firstRules bool
	// knowsTerms says that startsHaveTerms does, and givesUpDoubts that doubtedHaltsAreGivenUp does.
	knowsTerms, givesUpDoubts bool
	// mayWait says that its writer keeps the step if there is no room for it yet.
	mayWait bool
	// live has the runs that had not ended before this step.
	live map[uint64]*pb.RunRow
	// rebooted is the run that this step ends by beginning, or 0.
	rebooted uint64
	// retried is the commitment whose failed handler this step runs again.
	retried string
	// granted and firstSentUnixMS are as in pb.Step.
	granted         string
	firstSentUnixMS int64
	taken           *tesselv1.InboxItem
	request         memory
	commitments     edits[commitment.Record]
	// moreUnsettled is what those add to the subject's unsettled commitments.
	moreUnsettled usage
	// onlyRecords is as the function.
	onlyRecords bool
	// changed is as in preparedStep.
	changed     hashmap.Print
	room        *recordRoom
	timers      edits[tesselv1.SetTimer]
	outboxItems []outgoing
	claims      *stock[claimParts]
}

// step judges a step that is not in a batch by itself.
func (m *Machine) step(step *pb.Step, mayWait bool) *pb.Result {
	var s preparedStep
	m.prepare(&s, step, &m.spare.entry)
	if s.hashable() {
		s.hash = chain.Next(*s.previous(), step.Entry)
	}
	return m.judge(&s, mayWait)
}

func (m *Machine) judge(step *preparedStep, mayWait bool) *pb.Result {
	h, refused := m.headFor(step)
	if refused != nil {
		return refuse(refused)
	}
	entry := step.entry
	link := Link{Position: entry.Position, Hash: step.hash, Entry: step.Entry}
	if link.Position <= h.position {
		// Replicas differ in which old entries they can read, so this must not depend on whether it is a repeat.
		m.runs.extendLease(entry.Run, step.LeaseMs)
		if m.repeats(h, link, step.Step) {
			return m.accept(h, entry)
		}
	}
	if denied := m.checkWriter(h, entry); denied != nil {
		return denied
	}
	if link.Position != h.position+1 || *step.previous() != h.hash {
		return brokenChain("entry %d does not extend the head of %s, which is at %d", link.Position, h.subject, h.position)
	}
	if step.Validity != nil && !m.inTime(step.Validity) {
		return brokenChain("entry %d did not reach the shard of %s in time, or its leader changed", link.Position, h.subject)
	}
	d := m.spare.newDraft()
	d.head, d.entry, d.mayWait, d.live, d.firstRules = h, entry, mayWait, m.live, !m.follows(commitmentsAreStrict)
	d.granted, d.firstSentUnixMS, d.knowsTerms = step.Granted, step.FirstSentUnixMs, m.follows(startsHaveTerms)
	d.givesUpDoubts, d.changed = m.follows(doubtedHaltsAreGivenUp), step.changed
	d.byTractor = m.live[entry.Run].GetHost().IsTractor()
	if entry.Begin != nil {
		d.byTractor = entry.Begin.Host.IsTractor()
		if m.live[h.Run] != nil {
			d.rebooted = h.Run
		}
	}
	if m.lanes.present = step.lane; m.unmarked(h) {
		m.recovery.takeUpOrStale(d)
	}
	if denied := m.check(d); denied != nil {
		return denied
	}
	m.commit(d, link)
	if m.runs.grantLease(entry.Run); step.LeaseMs > 0 {
		m.runs.extendLease(entry.Run, step.LeaseMs)
	}
	if entry.Begin == nil && h.InboxItems == 0 && !h.Retiring {
		return nil
	}
	result := m.accept(h, entry)
	m.retireIfDecided(d)
	return result
}

// headFor returns the head of a step's subject, unless the step is malformed.
func (m *Machine) headFor(step *preparedStep) (*head, *tesselv1.Refusal) {
	h := m.heads.recall(step.Subject, step.print)
	// A subject's id was checked before its first entry.
	if h == nil || h.position == 0 {
		if refused := checkSubject(step.Subject); refused != nil {
			return nil, refused
		}
	}
	if h == nil && step.malformed == nil {
		h = m.headOf(step.Subject, step.print)
	}
	return h, step.malformed
}

func brokenChain(format string, args ...any) *pb.Result {
	return &pb.Result{Verdict: pb.Verdict_BROKEN_CHAIN, Refusal: refusal.New(refusal.WrongPosition, format, args...)}
}

func (m *Machine) accept(h *head, entry *tesselv1.Entry) *pb.Result {
	quiet, pinned, cancelWaits := uint64(0), false, m.overtakesCancel(h, entry)
	if entry.Begin != nil {
		quiet, pinned = m.quiet(h), h.rare().PinnedTo != "" && m.follows(beginningsHearOfPins)
	}
	if quiet > 0 || pinned || cancelWaits {
		return &pb.Result{QuietMs: quiet, Pinned: pinned, CancelWaits: cancelWaits}
	}
	return nil
}

// overtakesCancel reports whether a step releases a commitment whose cancel its writer has yet to read. A tractor always asks instead.
func (m *Machine) overtakesCancel(h *head, entry *tesselv1.Entry) bool {
	if len(entry.Commitments) == 0 || h.InboxItems == 0 || !m.follows(releasesHearOfCancels) || m.live[entry.Run].GetHost().IsTractor() {
		return false
	}
	return slices.ContainsFunc(entry.Commitments, func(change *tesselv1.CommitmentChange) bool {
		return change.GetRelease() && m.waiting(h, aboutCancel(change.Id)) != nil
	})
}

func (m *Machine) check(d *draft) *pb.Result {
	if d.entry.Takes != 0 {
		if refused := m.draftTake(d); refused != nil {
			return refuse(refused)
		}
	}
	if d.entry.Request != nil {
		if duplicate := m.requests.draftRequest(d); duplicate != nil {
			return duplicate
		}
	}
	if d.entry.Discarded != nil && m.follows(discardsAreRecorded) && !d.recordsItsDiscard() {
		return refuse(refusal.New(refusal.Invalid, "a step can record only the discard that it takes from its inbox"))
	}
	if changesLabels(d.entry) {
		if refused := m.checkLabels(d); refused != nil {
			return refuse(refused)
		}
	}
	if d.onlyRecords = onlyRecords(d.entry); d.onlyRecords {
		return nil
	}
	if refused := m.commitments.draft(d); refused != nil {
		return refuse(refused)
	}
	if d.taken != nil || d.entry.Cause != nil || d.entry.Timers != nil {
		if refused := m.schedule.draftTimers(d); refused != nil {
			return refuse(refused)
		}
	}
	if d.entry.Messages != nil {
		m.outboxes.draftMessages(d)
	}
	if (d.taken != nil || d.entry.Cause != nil || d.entry.Timers != nil || d.entry.Messages != nil) && d.touchesQuestions() {
		if refused := m.checkQuestions(d); refused != nil {
			return refuse(refused)
		}
	}
	if d.stale {
		if denied := m.recovery.checkStale(d); denied != nil {
			return denied
		}
		m.recovery.echoStale(d)
	}
	refused := m.checkDrafted(d)
	if refused == nil && (d.taken != nil || d.entry.Retires != nil || d.entry.OvertakenRulings != nil) {
		if denied := m.checkOvertaken(d); denied != nil {
			return denied
		}
	}
	if refused == nil && d.mayWait {
		return d.holdBack()
	}
	return refuse(refused)
}

// checkDrafted asks each rule only about a step that it concerns.
func (m *Machine) checkDrafted(d *draft) (refused *tesselv1.Refusal) {
	if d.mayFollowEcho() {
		refused = d.checkEcho()
	}
	if refused == nil && (d.moreUnsettled.items > 0 || d.moreUnsettled.bytes > 0) {
		refused = d.checkUnsettledRoom()
	}
	if refused == nil && len(d.timers.list) > 0 {
		refused = d.checkTimerRoom()
	}
	if refused == nil && len(d.outboxItems) > 0 {
		refused = m.outboxes.checkOutboxRoom(d)
	}
	if refused == nil && d.entry.Retires != nil {
		refused = m.checkRetirement(d)
	}
	return refused
}

// onlyRecords reports whether an entry leaves its subject's row as it is.
func onlyRecords(e *tesselv1.Entry) bool {
	return e.Begin == nil && e.HandOver == nil && e.Retires == nil && !e.RetiresLater && e.Takes == 0 && e.Parked == nil && e.Cause.GetSetAt() == 0 && len(e.Commitments)+len(e.Messages)+len(e.Timers)+len(e.OvertakenRulings) == 0
}

func (m *Machine) commit(d *draft, link Link) {
	h, entry := d.head, d.entry
	m.appendLink(h.subject, link)
	h.position, h.hash = link.Position, link.Hash
	m.applied.Appended = append(m.applied.Appended, h.subject)
	if m.forcings > h.Forcings {
		m.recovery.noteCut(d)
	}
	if m.unproven {
		m.recovery.noteUnproven(d)
	}
	if entry.Request != nil {
		m.requests.commitRequest(d)
	}
	if entry.NewForm {
		m.noteForms(h.subject, entry)
	}
	if changesLabels(entry) {
		m.commitLabels(h, entry)
	}
	if d.onlyRecords {
		m.heads.keep(h)
		return
	}
	if d.taken != nil {
		m.parking.commitTake(d)
		m.keepOvertaken(d)
		m.noteRefusedMessage(d)
	}
	m.commitments.commit(d)
	if d.taken != nil {
		m.commitments.keepDroppedAnswer(d)
		m.commitments.noteTakenAgreement(d)
		m.commitments.noteTakenStart(d)
	}
	if entry.EchoMs > 0 || entry.EndsEcho != nil {
		m.noteStepsEcho(d)
		m.commitEchoEnding(d)
	}
	if len(d.timers.list) > 0 {
		m.schedule.commitTimers(d)
	}
	if entry.Cause != nil {
		m.applied.countMisses(entry.Cause.Question)
	}
	if d.granted != "" {
		m.outboxes.commitGrant(d)
	}
	if entry.Begin != nil {
		m.recovery.noteEra(h, entry)
	}
	if len(d.outboxItems) > 0 {
		m.outboxes.commitOutboxItems(d)
	}
	// After the commitments, since a reboot changes the rows that were drafted.
	if entry.Begin != nil {
		m.recovery.endStaleChain(d)
	}
	m.commitAuthority(h, entry)
	m.save(h)
}

// commitAuthority sees to who may write after an entry.
func (m *Machine) commitAuthority(h *head, entry *tesselv1.Entry) {
	if entry.Retires != nil {
		m.bury(h, entry)
		return
	}
	h.Retiring = h.Retiring || entry.RetiresLater
	if entry.Begin != nil {
		m.begin(h, entry)
	}
	if entry.HandOver != nil {
		m.vacate(h, entry.HandOver.To)
	}
}
