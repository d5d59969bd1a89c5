//go:build long && linux

package blackbox

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/test/blackbox/office"
)

func (j *judgement) chains() {
	for subject, e := range j.Endings {
		j.chain(subject, e.Journal)
	}
}

func (j *judgement) journals() {
	for subject, e := range j.Endings {
		j.epochs(subject, e.Journal)
		j.steps(subject, e.Journal)
	}
	for _, t := range j.Takeovers {
		next := j.at(t.Subject, t.Head+1).GetEntry()
		j.holds(next == nil || next.Epoch > t.Epoch, "a fenced epoch writes no more", "%+v, then %v", t, next)
	}
}

func (j *judgement) chain(subject string, journal []*pb.JournalEntry) {
	hash := sha256.Sum256([]byte(subject))
	for i, e := range journal {
		hash = sha256.Sum256(append(hash[:], e.Raw...))
		var raw pb.Entry
		sound := proto.Unmarshal(e.Raw, &raw) == nil && proto.Equal(&raw, e.Entry) && bytes.Equal(hash[:], e.Hash)
		j.holds(sound && e.Entry.Position == uint64(i+1), "a journal is one chain", "%s at %d: %v", subject, i+1, e.Entry)
	}
}

func (j *judgement) epochs(subject string, journal []*pb.JournalEntry) {
	last := &pb.Entry{}
	for _, link := range journal {
		e := link.Entry
		begins := e.Begin != nil && e.Epoch > last.Epoch
		goesOn := e.Begin == nil && e.Epoch == last.Epoch && e.Run == last.Run && last.HandOver == nil
		j.holds(begins || goesOn, "one run writes at a time", "%s: %v, then %v", subject, last, e)
		last = e
	}
}

// steps replays a journal against what the callers sent.
// onlyReacts reports whether an entry has no events but those of the application's handlers, which have their own rules.
func onlyReacts(subject string, e *pb.Entry) bool {
	return !slices.ContainsFunc(e.Events, func(event *pb.Event) bool {
		return kindOf(subject) == "log" || !slices.Contains([]string{office.Heard, office.Rang, office.Settled, office.Overdue}, event.Type)
	})
}

func (j *judgement) steps(subject string, journal []*pb.JournalEntry) {
	var events, lastEvent uint64
	taken := map[uint64]bool{}
	for _, link := range journal {
		e := link.Entry
		j.holds(e.Takes == 0 || !taken[e.Takes], "an inbox item is taken once", "%s: %v", subject, e)
		taken[e.Takes] = true
		q, known := j.Requests[tagOf(e)]
		whole := onlyReacts(subject, e) && len(opened(e)) == 0
		if ran(e) {
			whole = known && q.Subject == subject && q.isIn(e)
		}
		j.holds(whole, "a step is what was sent, whole", "%s: %v for %+v", subject, e, q)
		fits := q.Expected == nil || lastEvent <= *q.Expected && *q.Expected < e.Position
		if ran(e) || e.Request.GetRefusal().GetCode() == "wrong_position" {
			j.holds(fits == ran(e), "an expected position decides", "%s: %v for %s after an event at %d", subject, e, q.payload(), lastEvent)
		}
		if events += uint64(len(e.Events)); ran(e) {
			lastEvent = e.Position
			j.holds(eventCount(e.Request.Data) == events, "state is the sum of the journal", "%s: %v after %d events", subject, e, events)
		}
	}
}

func eventCount(reply []byte) uint64 {
	var r struct{ Events uint64 }
	_ = json.Unmarshal(reply, &r) // No step's count is 0.
	return r.Events
}

func (q request) isIn(e *pb.Entry) bool {
	for i, event := range e.Events {
		if string(event.Data) != q.eventData(i) {
			return false
		}
	}
	var promises []*pb.Promise
	for _, change := range e.Commitments {
		if p := change.GetOpen(); p != nil {
			promises = append(promises, p)
		}
	}
	if q.Order == nil {
		return len(e.Events) == q.Events && len(promises) == 0
	}
	return len(e.Events) == q.Events && len(promises) == 1 && string(promises[0].Data) == q.body() && promises[0].Key == q.Order.Key
}

// horizon says how far a journal was known to reach at each moment.
type horizon []mark

type mark struct {
	at       time.Duration
	position uint64
}

func (h horizon) before(t time.Duration) uint64 {
	if i := sort.Search(len(h), func(i int) bool { return h[i].at >= t }); i > 0 {
		return h[i-1].position
	}
	return 0
}

func (r *record) horizons() map[string]horizon {
	all, settledAt := map[string]horizon{}, r.settledAt()
	for _, a := range r.Attempts {
		if subject := r.Requests[a.Tag].Subject; a.Receipt.Status == pb.Status_SAVED {
			all[subject] = append(all[subject], mark{a.End, a.Receipt.Position})
			for i, s := range a.Receipt.Settlements[:min(len(a.Receipt.Settlements), len(a.Receipt.Commitments))] {
				if settled(s.State) { // It is saved, so every later read must see it.
					all[subject] = append(all[subject], mark{a.End, settledAt[a.Receipt.Commitments[i]]})
				}
			}
		}
	}
	for _, page := range r.Reads {
		all[page.Subject] = append(all[page.Subject], mark{page.End, page.Head})
	}
	for _, f := range r.Feeds {
		for _, page := range f.Pages {
			for _, e := range page.Entries {
				all[e.Subject] = append(all[e.Subject], mark{page.End, e.Position})
			}
		}
	}
	for _, h := range all {
		slices.SortFunc(h, func(a, b mark) int { return int(a.at - b.at) })
		for i := 1; i < len(h); i++ {
			h[i].position = max(h[i].position, h[i-1].position)
		}
	}
	return all
}

// idleStreams allows far more empty pages than the one a second that the docs give, but not a busy loop.
func (j *judgement) idleStreams() {
	empty := map[int64]float64{}
	for _, r := range j.Reads {
		if r.Stream != 0 && len(r.Links)+len(r.Provisional) == 0 {
			empty[r.Stream]++
			j.holds(empty[r.Stream] <= 20+20*(r.End-r.Start).Seconds(), "a follower with nothing new waits", "%v pages by %+v", empty[r.Stream], r)
		}
	}
}

func (j *judgement) reads() {
	j.idleStreams()
	for _, r := range j.Reads {
		if !j.holds(r.Code == "", "a reader can resume", "%+v", r) {
			continue
		}
		for i, l := range r.Links {
			j.holds(l.Position == r.After+uint64(i+1), "a reader sees no gap or repeat", "%+v", r)
			j.holds(l.Hash == hex.EncodeToString(j.at(r.Subject, l.Position).GetHash()), "what was read stays", "%v in %+v", l, r)
		}
		j.holds(r.Head <= uint64(len(j.Endings[r.Subject].Journal)), "what was read stays", "the head of %+v", r)
		known := j.horizons[r.Subject].before(r.Start)
		j.holds(!r.Fresh || r.Head >= known, "a read sees all that was saved before it", "%+v after %d", r, known)
	}
	for tag, entries := range j.handled {
		if tries := j.attempts[tag]; len(tries) > 0 {
			known := j.horizons[j.Requests[tag].Subject].before(tries[0].Start)
			j.holds(entries[0].Position > known, "a step follows all that was saved before it", "%v after %d", entries[0], known)
		}
	}
}
