package actor

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Read is a query for a subject's present view. The loop fills in the rest, and posts it.
type Read struct {
	isEvent
	To      Mailbox
	Subject string
	Query   *pb.Query

	Answer *pb.Answer
	// ReadAt is when the shard read the page of the inbox that the answer may have.
	ReadAt time.Duration
	Err    error

	generation, wakes uint32
	// It is for a page of the inbox, unless it has a question, or a step that waits to hear that there is no mail.
	question *question
	last     *InFlight
	command  *pb.Command
}

func (a *Subject) read(q *pb.Query) *Read {
	r := &Read{To: a.mailbox, Subject: a.ID, Query: q, generation: a.generation, wakes: a.wakes}
	a.emit(r)
	return r
}

func (a *Subject) haveRead(r *Read) {
	switch failed := r.Err != nil && !refusal.Is(r.Err, refusal.NotFound); {
	case r.last != nil && !failed && len(r.Answer.GetInbox().GetItems()) == 0:
		a.submitStep(r.command, r.last)
	case r.last != nil:
		r.last.result = notSubmitted
	case r.generation != a.generation:
	case failed:
		a.fail(refusal.From(r.Err))
	case r.question != nil:
		if r.question.answered = true; r.Answer.GetCommitment().GetState().Settled() {
			r.question.answer = r.Answer.GetCommitment()
		}
	case a.endReading(r.Answer.GetInbox()):
		a.stock(r.Answer.GetInbox(), r.ReadAt, r.wakes)
	}
}

// Survey reads an inbox to its end, and keeps none of its items. The loop shows it each by See, fills in the rest, and posts it.
type Survey struct {
	isEvent
	To      Mailbox
	Subject string
	After   uint64

	Last *pb.Inbox
	Err  error

	generation, wakes uint32
	rest              backlog
}

// See takes the next item.
func (s *Survey) See(item *tesselv1.InboxItem) { s.rest.see(item.Sequence, commitmentOf(item)) }

func (a *Subject) survey() {
	a.reading = true
	a.emit(&Survey{To: a.mailbox, Subject: a.ID, After: a.seen, generation: a.generation, wakes: a.wakes, rest: backlog{seen: a.seen}})
}

func (a *Subject) surveyed(s *Survey) {
	switch {
	case s.generation != a.generation:
	case s.Err != nil && !refusal.Is(s.Err, refusal.NotFound):
		a.fail(refusal.From(s.Err))
	case a.endReading(s.Last):
		for id, sequence := range s.rest.lastInboxSeq {
			a.see(sequence, id)
		}
		a.seen, a.moreItems = s.rest.seen, s.rest.seen > a.inboxRead
		a.chart(s.wakes)
	}
}
