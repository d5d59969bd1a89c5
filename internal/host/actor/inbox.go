package actor

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/load"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
	"github.com/tessel-freight/tessel/internal/shard"
)

// inbox is the part of a subject's inbox that was read and is not yet taken.
type inbox struct {
	items fifo.Queue[*tesselv1.InboxItem]
	// endingRuns holds the runs of the RunEnded notices among the items.
	endingRuns []uint64
	// wakes counts hints that the inbox grew, and wakesRead those after which its end was seen.
	wakes, wakesRead   uint32
	moreItems, reading bool
	backlog
	// asked is keyed by commitment.
	asked map[string]*question
	// answering says that a message is being decided, for which the shard has more room in the outbox.
	answering bool
	// aside has the items that wait for checks.
	aside []lateReport
	// parked holds the senders that have had an item parked since the items were read. The step that parks one takes
	// the sender's later ones out of the shard's inbox too, so no more is read until it is saved, at parkedAt.
	parked   map[shard.Sender]bool
	parkedAt uint64
	// readAt is what the clock by which the items expire showed at readAtUptime.
	readAt       int64
	readAtUptime time.Duration
}

func (a *Subject) stock(page *pb.Inbox, readAt time.Duration, wakes uint32) {
	a.parked = nil
	if len(page.GetItems()) > 0 {
		a.readAt, a.readAtUptime = cmp.Or(page.ReadAtUnixMs, a.shard.Clock.Now().Add(readAt-a.uptime()).UnixMilli()), readAt
	}
	for _, item := range page.GetItems() {
		a.items.Push(item)
		a.inboxRead = item.Sequence
		a.see(item.Sequence, commitmentOf(item))
		if ended := item.GetRunEnded(); ended != nil {
			a.endingRuns = append(a.endingRuns, ended.Run)
		}
	}
	if a.moreItems = page.GetMore(); !a.moreItems {
		a.chart(wakes)
	}
}

// readInbox fetches the next page, if the last is used up and there may be another.
// If that will take a while, it surveys the rest for the inputs that need their places.
func (a *Subject) readInbox(slow bool) {
	switch {
	case a.reading:
	case a.items.Len() > 0:
		if slow && a.unseen(a.wakes) && (a.waiting.first != nil || a.view.Owes() || len(a.findings) > 0) {
			a.survey()
		}
	case a.saved >= a.parkedAt && (a.moreItems || a.wakesRead != a.wakes):
		a.reading = true
		a.read(load.InboxQuery(a.ID, a.inboxRead))
	}
}

// endReading reports whether the subject's epoch had not ended when a page was read.
func (a *Subject) endReading(page *pb.Inbox) bool {
	a.reading = false
	ended := a.epoch != 0 && a.epoch <= page.GetEndedEpoch()
	if ended {
		a.fence()
	}
	return !ended
}

func (a *Subject) stepInbox() bool {
	item := a.items.First()
	if wish := item.GetMove(); wish != nil && slices.ContainsFunc(a.aside, a.stillPatient) {
		return false // The finding would be lost.
	} else if wish != nil && a.epoch != 0 {
		a.leaving = &departure{to: wish.HandOver.GetTo(), reason: wish.HandOver.GetReason(), wish: item}
		a.discard()
		return true
	} else if wish != nil {
		// Only a holder can hand over, so the epoch must first begin and be saved.
		a.woken = true
		return a.stepBegin()
	}
	if a.parked != nil && shard.WaitsBehind(item) && a.parked[shard.SenderOf(item)] || a.standsAside(item) {
		a.popItem()
		return true
	}
	needed, ready := a.readyToTake(item)
	if ready {
		a.takeItem(a.popItem(), needed)
	}
	return ready
}

// readyToTake also returns the commitment that the item needs, which may be nil.
func (a *Subject) readyToTake(item *tesselv1.InboxItem) (needed *tesselv1.Commitment, ready bool) {
	switch {
	case item.GetTimer().GetSetAt() > a.saved && a.inFlight.Len() > 0:
		// A timer can overtake the result of the step that set it, whose caller would then wait for the timer's handler.
		return nil, false
	case item.GetRunEnded() == nil && !a.mayDecide(pb.TrialInput_INBOX_INPUT, 0):
		return nil, false
	case item.Needs() == "":
		return nil, true
	}
	return a.commitment(item.Needs())
}

func (a *Subject) takeItem(item *tesselv1.InboxItem, needed *tesselv1.Commitment) {
	delete(a.asked, item.Needs())
	if item.GetRunEnded() != nil {
		a.endingRuns, a.tasksDue = a.endingRuns[1:], true
	}
	f := a.draftStep(item.Sequence)
	f.answers = item.GetMessage() != nil
	a.answering = f.answers
	a.draft.Take(item, needed)
	a.answering = false
	if entry := &a.draft.Step().Entry; entry.Parked != nil {
		a.noteParked(item, entry.Position)
	} else if item.GetRequest() != nil {
		handled := entry.Request
		id := handled.GetId()
		f.request = &Request{
			send:   &tesselv1.SendRequest{RequestId: id.GetName(), Sequence: id.GetSequence()},
			digest: handled.GetDigest(), submitted: true,
		}
	}
	a.propose(f)
	if f.request != nil {
		a.byID.replace(f.request)
	}
}

func (a *Subject) stepFinding() bool {
	i := slices.IndexFunc(a.findings, func(found *finding) bool {
		return !a.behindNoticeOf(found.commitment, found.wakes) && !a.stillPutOff(found)
	})
	if i < 0 {
		return false
	}
	found := a.findings[i]
	c, known := a.commitment(found.commitment)
	if !known || !a.mayDecide(pb.TrialInput_CHECK_INPUT, crashguard.CommitmentSuspect(found.commitment)) {
		return false
	}
	a.findings = slices.Delete(a.findings, i, i+1)
	delete(a.asked, found.commitment)
	a.resumeTasks()
	if !found.bearsOn(c) {
		a.passOn(found.evidence)
		return true
	}
	f := a.draftStep(found)
	f.finding = found
	if found.record(a.draft, c); a.draft.Empty() {
		a.passOn(found.evidence)
	} else {
		a.propose(f)
	}
	return true
}

func (a *Subject) noteParked(item *tesselv1.InboxItem, position uint64) {
	if fired := item.GetTimer(); fired != nil && a.onBoard() {
		a.leaveToInbox(alarm{subject: a.ID, name: fired.Name, setAt: fired.SetAt})
	}
	if a.parked == nil {
		a.parked = map[shard.Sender]bool{}
	}
	a.parked[shard.SenderOf(item)], a.parkedAt = true, position
}

// InboxTime implements decide.Host. No jump of this host's wall clock moves it.
func (a *Subject) InboxTime() time.Time {
	return time.UnixMilli(a.readAt).Add(a.uptime() - a.readAtUptime)
}

// RunEnding implements decide.Host.
func (a *Subject) RunEnding(run uint64) bool { return slices.Contains(a.endingRuns, run) }
