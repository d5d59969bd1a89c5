package relay

import "github.com/tessel-freight/tessel/internal/core/pb"

// maxQuestions bounds those that are open on one link, so that lookups cannot crowd out its other traffic.
const maxQuestions = 64

// inquire asks a tractor about a request. One that cannot be asked may have it.
func (r *Relay) inquire(inquiry *pb.Inquiry, done func(has bool)) {
	r.mu.Lock()
	for l := range r.bySubject[inquiry.Subject] {
		if question := l.open(inquiry, done); question != nil {
			r.mu.Unlock()
			l.send(&pb.Down{Question: question})
			return
		}
	}
	r.mu.Unlock()
	done(true)
}

// open returns nil unless this link can take the question.
func (l *link) open(inquiry *pb.Inquiry, done func(has bool)) *pb.RequestQuestion {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.tractor.GetBoot() != inquiry.TractorBoot || l.Clock.Uptime()-l.usedAt > unusedAfter || len(l.questions) >= maxQuestions {
		return nil
	}
	if l.questions == nil {
		l.questions = map[uint64]func(bool){}
	}
	l.lastQuestion++
	l.questions[l.lastQuestion] = done
	return &pb.RequestQuestion{Number: l.lastQuestion, RequestId: inquiry.RequestId, Sequence: inquiry.Sequence}
}

func (l *link) answered(answer *pb.RequestQuestion) {
	l.mu.Lock()
	done := l.questions[answer.Number]
	delete(l.questions, answer.Number)
	l.mu.Unlock()
	if done != nil {
		done(answer.Has)
	}
	l.send(new(pb.Down)) // A tractor takes a message with no reply for silence.
}
