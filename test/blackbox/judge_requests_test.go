//go:build long && linux

package blackbox

import (
	"cmp"
	"slices"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

func (j *judgement) requests() {
	for tag, q := range j.Requests {
		entries := j.handled[tag]
		// If a request ran on board while a copy waited in the inbox, the copy leaves by an entry that runs nothing.
		cleared := len(entries) == 2 && entries[0].Takes == 0 && entries[1].Takes != 0 && !ran(entries[1]) && j.Endings[q.Subject].Description.Tractor != nil
		j.holds(len(entries) <= 1 || cleared, "a request is handled once", "%s: %v", q.Subject, entries)
		var e *pb.Entry
		if len(entries) > 0 {
			e = entries[0]
		}
		mayHaveRun := false
		for _, a := range j.attempts[tag] {
			j.answer(q, a, e)
			mayHaveRun = mayHaveRun || a.Verb == send && !retryable(a.Receipt)
		}
		j.holds(mayHaveRun || !ran(e), "a refused attempt does not run", "%v after %v", e, j.attempts[tag])
		j.memory(q)
	}
	for _, s := range j.Strays {
		r, code := s.Receipt, s.Receipt.Refusal.GetCode()
		nothing := r.Status == pb.Status_UNKNOWN || retryable(r) || code == "not_found" || code == "superseded" && j.Requests[s.Tag].Sequence > 0
		j.holds(nothing && r.Position == 0, "a lookup answers only for its subject", "%+v", s)
	}
	for _, h := range j.HeldUp {
		for _, e := range j.handled[h.Tag] {
			j.holds(!ran(e) || e.Time.AsTime().Sub(h.Sent) <= shortLife+lateness, "a request that was held up does not run late", "%+v: %v", h, e)
		}
	}
}

// answer compares one answer with the entry that handled its request, if any did.
func (j *judgement) answer(q request, a attempt, e *pb.Entry) {
	r, code := a.Receipt, a.Receipt.Refusal.GetCode()
	explained := r.Status != pb.Status_REFUSED || code != "" && r.Refusal.Reason != ""
	j.holds(r.Status != pb.Status_STATUS_UNSPECIFIED && explained, "every answer has a status, and a refusal a reason", "%v", a)
	switch {
	case r.Status == pb.Status_UNKNOWN || retryable(r) || r.ProvisionalRun != 0:
	case q.Forbidden && a.Verb == send:
		j.holds(code == "forbidden" && e == nil, "a caller without the role changes nothing", "%v, and the journal has %v", a, e)
	case a.Verb == misuse:
		j.holds(code == "id_conflict", "other content under an id is refused", "%v", a)
	case r.Status == pb.Status_SAVED:
		same := ran(e) && e.Position == r.Position && e.Epoch == r.Epoch &&
			eventCount(e.Request.Data) == eventCount(r.Data) && slices.Equal(opened(e), r.Commitments)
		j.holds(same, "a saved step is in the journal as acknowledged", "%s: %v, but the journal has %v", q.Subject, a, e)
	case r.Status == pb.Status_QUEUED:
		ended := e.GetRequest().GetRefusal().GetCode()
		j.holds(e != nil && ended != "wrong_state" && ended != handlerFailed, "a queued request is handled", "%s: %v, and the journal has %v", q.Subject, a, e)
	case code == "not_found":
		j.holds(a.Verb != send && (a.Verb != lastAsk || e == nil), "an id is remembered", "%s: %v, but the journal has %v", q.Subject, a, e)
	case code == "superseded" && q.Sequence > 0:
	case r.Status == pb.Status_REFUSED:
		j.holds(code == e.GetRequest().GetRefusal().GetCode(), "a final refusal is final", "%s: %v, but the journal has %v", q.Subject, a, e)
	}
	if code == "expired" && r.ProvisionalRun == 0 {
		waited := a.End - j.attempts[q.Tag][0].Start + j.ClockSkew
		j.holds(waited.Seconds() >= float64(cmp.Or(q.QueueSeconds, 60)), "a request does not expire early", "%+v: %v", q, a)
	}
}

// memory checks that the servers do not forget a chosen id once they have answered for it.
func (j *judgement) memory(q request) {
	known := false
	for _, a := range j.attempts[q.Tag] {
		forgot := known && q.Sequence == 0 && a.Receipt.Refusal.GetCode() == "not_found"
		j.holds(!forgot, "an id is remembered", "%s: %v", q.Subject, j.attempts[q.Tag])
		known = known || a.Receipt.Status == pb.Status_SAVED || a.Receipt.Status == pb.Status_QUEUED
	}
}
