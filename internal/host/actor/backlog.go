package actor

import (
	"cmp"
	"math"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// A request, an outcome or a finding has a place among the inbox's items: it follows those that the wakes before it announced.
// A host holds one page of an inbox, so it surveys the rest for where that ends, and which commitments it has notices of.

// backlog is what a subject knows of its whole inbox.
type backlog struct {
	// seen is the sequence of the last item that was read or surveyed.
	seen uint64
	// uncharted means that the inbox's end has not been seen since the load.
	uncharted bool
	stretches []stretch
	// lastInboxSeq has the sequence of the last cancel, ruling or report on each commitment.
	lastInboxSeq map[string]uint64
	// tasksWait means that a release or a check was left until the inbox has moved on.
	tasksWait bool
}

// stretch says that the inputs which came after so many wakes follow the items through a sequence.
type stretch struct {
	wakes   uint32
	through uint64
}

// commitmentOf names the commitment that an item could call off, settle or take out of doubt, if any.
func commitmentOf(item *tesselv1.InboxItem) string {
	if item.GetReport().GetOutside().GetStray() {
		return ""
	}
	return cmp.Or(item.GetCancel().GetCommitment(), item.GetRuling().GetCommitment(), item.GetReport().GetCommitment())
}

func (b *backlog) see(sequence uint64, wordOf string) {
	if b.seen = max(b.seen, sequence); wordOf == "" {
		return
	}
	if b.lastInboxSeq == nil {
		b.lastInboxSeq = map[string]uint64{}
	}
	b.lastInboxSeq[wordOf] = max(b.lastInboxSeq[wordOf], sequence)
}

// chart notes that a read which began after so many wakes has come to the inbox's end.
func (a *Subject) chart(wakes uint32) {
	a.dropStretches()
	switch {
	case a.seen < a.nextItem():
	case a.uncharted:
		a.stretches = append(a.stretches, stretch{0, a.seen})
	case wakes > a.wakesRead:
		a.stretches = append(a.stretches, stretch{a.wakesRead + 1, a.seen})
	}
	a.wakesRead, a.uncharted = wakes, false
	a.resumeTasks()
}

func (a *Subject) dropStretches() {
	for len(a.stretches) > 0 && a.stretches[0].through < a.nextItem() {
		a.stretches = a.stretches[1:]
	}
}

// nextItem is a sequence before which every item is taken, or stands aside.
func (a *Subject) nextItem() uint64 {
	switch {
	case a.items.Len() > 0:
		return a.items.First().Sequence
	case a.moreItems:
		return a.inboxRead + 1
	default:
		return math.MaxUint64
	}
}

func (a *Subject) popItem() *tesselv1.InboxItem {
	item := a.items.Pop()
	if len(a.lastInboxSeq) > 0 && a.lastInboxSeq[commitmentOf(item)] == item.Sequence {
		delete(a.lastInboxSeq, commitmentOf(item))
	}
	a.resumeTasks()
	return item
}

func (a *Subject) resumeTasks() {
	a.tasksDue, a.tasksWait = a.tasksDue || a.tasksWait, false
}

// unseen reports whether an input that came after so many wakes may follow items that the host knows nothing of.
func (a *Subject) unseen(wakes uint32) bool { return a.uncharted || wakes > a.wakesRead }

// behindInbox reports whether an item may be waiting that came before such an input.
func (a *Subject) behindInbox(wakes uint32) bool {
	a.dropStretches()
	return a.unseen(wakes) || len(a.stretches) > 0 && wakes >= a.stretches[0].wakes
}

// behindNoticeOf is behindInbox for the items on one commitment.
func (a *Subject) behindNoticeOf(id string, wakes uint32) bool {
	return a.unseen(wakes) || a.noticeWaits(id) && a.behindInbox(wakes)
}

func (a *Subject) noticeWaits(id string) bool {
	last, found := a.lastInboxSeq[id]
	return found && last >= a.nextItem()
}

// newsWaits reports whether the host knows of any notice of a commitment that it has yet to record.
func (a *Subject) newsWaits(id string) bool {
	return a.noticeWaits(id) || a.hasFinding(id) || slices.ContainsFunc(a.aside, func(late lateReport) bool { return commitmentOf(late.item) == id })
}

// awaitsNotice reports whether a commitment's release or check must wait for the inbox, a finding or a lost step, and if so arranges to look again.
// The shard has the last word on a release, so a first one need not wait for a survey.
func (a *Subject) awaitsNotice(c *tesselv1.Commitment) bool {
	waits := a.newsWaits(c.Id) || a.awaitsCancel(c.Id) || a.uncharted && c.Release != nil
	if waits {
		a.tasksWait = true
	}
	return waits
}
