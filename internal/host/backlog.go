package host

import (
	"cmp"
	"math"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/base"
)

// A request, an outcome or a finding has a place among the inbox's items: it follows those that the wakes before it announced.
// A host holds one page of an inbox, so it surveys the rest for where that ends, and which commitments it has word of.

// backlog is what a subject knows of its whole inbox.
type backlog struct {
	// seen is the sequence of the last item that was read or surveyed.
	seen uint64
	// uncharted means that the inbox's end has not been seen since the load.
	uncharted bool
	stretches []stretch
	// words has the sequence of the last cancel, ruling or report on each commitment.
	words map[string]uint64
	// choresWait means that a release or a check was left until the inbox has moved on.
	choresWait bool
}

// stretch says that the inputs which came after so many wakes follow the items through a sequence.
type stretch struct {
	wakes   uint32
	through uint64
}

// wordOf names the commitment that an item could call off, settle or take out of doubt, if any.
func wordOf(item *tesselv1.InboxItem) string {
	if item.GetReport().GetOutside().GetStray() {
		return ""
	}
	return cmp.Or(item.GetCancel().GetCommitment(), item.GetRuling().GetCommitment(), item.GetReport().GetCommitment())
}

func (b *backlog) see(sequence uint64, wordOf string) {
	if b.seen = max(b.seen, sequence); wordOf == "" {
		return
	}
	if b.words == nil {
		b.words = map[string]uint64{}
	}
	b.words[wordOf] = max(b.words[wordOf], sequence)
}

// chart notes that a read which began after so many wakes has come to the inbox's end.
func (a *incarnation) chart(wakes uint32) {
	a.dropStretches()
	switch {
	case a.seen < a.nextItem():
	case a.uncharted:
		a.stretches = append(a.stretches, stretch{0, a.seen})
	case wakes > a.wakesRead:
		a.stretches = append(a.stretches, stretch{a.wakesRead + 1, a.seen})
	}
	a.wakesRead, a.uncharted = wakes, false
	a.resumeChores()
}

func (a *incarnation) dropStretches() {
	for len(a.stretches) > 0 && a.stretches[0].through < a.nextItem() {
		a.stretches = a.stretches[1:]
	}
}

// nextItem is a sequence before which every item is taken, or stands aside.
func (a *incarnation) nextItem() uint64 {
	switch {
	case a.items.Len() > 0:
		return a.items.First().Sequence
	case a.moreItems:
		return a.inboxRead + 1
	default:
		return math.MaxUint64
	}
}

func (a *incarnation) popItem() *tesselv1.InboxItem {
	item := a.items.Pop()
	if len(a.words) > 0 && a.words[wordOf(item)] == item.Sequence {
		delete(a.words, wordOf(item))
	}
	a.resumeChores()
	return item
}

func (a *incarnation) resumeChores() {
	a.choresDue, a.choresWait = a.choresDue || a.choresWait, false
}

// unseen reports whether an input that came after so many wakes may follow items that the host knows nothing of.
func (a *incarnation) unseen(wakes uint32) bool { return a.uncharted || wakes > a.wakesRead }

// behindInbox reports whether an item may be waiting that came before such an input.
func (a *incarnation) behindInbox(wakes uint32) bool {
	a.dropStretches()
	return a.unseen(wakes) || len(a.stretches) > 0 && wakes >= a.stretches[0].wakes
}

// behindWordOf is behindInbox for the items on one commitment.
func (a *incarnation) behindWordOf(id string, wakes uint32) bool {
	return a.unseen(wakes) || a.wordWaits(id) && a.behindInbox(wakes)
}

func (a *incarnation) wordWaits(id string) bool {
	last, found := a.words[id]
	return found && last >= a.nextItem()
}

// newsWaits reports whether the host knows of any word on a commitment that it has yet to record.
func (a *incarnation) newsWaits(id string) bool {
	return a.wordWaits(id) || a.hasFinding(id) || slices.ContainsFunc(a.aside, func(late lateReport) bool { return wordOf(late.item) == id })
}

// awaitsWord reports whether a commitment's release or check must wait for the inbox, a finding or a lost step, and if so arranges to look again.
// The shard has the last word on a release, so a first one need not wait for a survey.
func (a *incarnation) awaitsWord(c *tesselv1.Commitment) bool {
	waits := a.newsWaits(c.Id) || a.awaitsCancel(c.Id) || a.uncharted && c.Release != nil
	if waits {
		a.choresWait = true
	}
	return waits
}

// survey reads the inbox to its end, and keeps none of its items.
func (a *incarnation) survey() {
	a.reading = true
	era, wakes, rest := a.era, a.wakes, backlog{seen: a.seen}
	a.table.reads.Submit(base.JobFunc(func() {
		last, err := a.table.loads.ScanInbox(a.id, rest.seen, func(item *tesselv1.InboxItem) { rest.see(item.Sequence, wordOf(item)) })
		a.tell(func() {
			switch {
			case a.era != era:
			case err != nil && !refusal.Is(err, refusal.NotFound):
				a.fail(refusal.From(err))
			case a.endReading(last):
				for id, sequence := range rest.words {
					a.see(sequence, id)
				}
				a.seen, a.moreItems = rest.seen, rest.seen > a.inboxRead
				a.chart(wakes)
			}
		})
	}))
}
