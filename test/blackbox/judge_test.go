//go:build long && linux

package blackbox

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

// rule is one thing that a record must satisfy. Each has a doctored record in doctorings.
type rule string

// judgement holds a record, indexes into it, and what has been found wrong.
type judgement struct {
	*record
	broken map[rule][]string
	// applied says which parts of the judge applied each rule, and part is the one at work.
	applied map[rule]parts
	part    parts
	// handled lists the entries that answer each request, by its tag.
	handled  map[string][]*pb.Entry
	attempts map[string][]attempt
	horizons map[string]horizon
}

// parts is a set of the judge's parts, one bit each.
type parts uint

func judge(r *record) *judgement { return judgeWith(r, ^parts(0)) }

func judgeWith(r *record, chosen parts) *judgement {
	j := &judgement{record: r, broken: map[rule][]string{}, applied: map[rule]parts{},
		handled: map[string][]*pb.Entry{}, attempts: map[string][]attempt{}, horizons: r.horizons()}
	// An entry that refuses a request without an id is known by the id that a receipt gave it.
	given := map[string]string{}
	for _, a := range r.Attempts {
		j.attempts[a.Tag] = append(j.attempts[a.Tag], a)
		if strings.HasPrefix(a.Tag, unnamed) && a.Receipt.RequestId != "" {
			given[tagOfID(&pb.RequestID{Name: a.Receipt.RequestId, Sequence: a.Receipt.Sequence})] = a.Tag
		}
	}
	for _, end := range r.Endings {
		for _, link := range end.Journal {
			if e := link.Entry; e.Request != nil {
				tag := cmp.Or(given[tagOf(e)], tagOf(e))
				j.handled[tag] = append(j.handled[tag], e)
			}
		}
	}
	last := j.tractors
	if r.Restored != nil {
		last = j.restoredJournals
	}
	for i, part := range []func(){j.chains, j.journals, j.requests, j.reads, j.history, j.feeds, j.handlers, j.commitments, j.decisions, j.exits, last} {
		if j.part = 1 << i; j.part&chosen != 0 {
			part()
		}
	}
	return j
}

func (j *judgement) exits() {
	j.holds(len(j.Exits) == 0, "no process fails", "%q", j.Exits)
	j.holds(len(j.Damage) == 0, "a sound disk is not called damaged", "%q", j.Damage)
}

func (j *judgement) holds(ok bool, r rule, format string, args ...any) bool {
	j.applied[r] |= j.part
	if !ok {
		j.broken[r] = append(j.broken[r], fmt.Sprintf(format, args...))
	}
	return ok
}

// at is nil past the ends of the journal.
func (j *judgement) at(subject string, position uint64) *pb.JournalEntry {
	journal := j.Endings[subject].Journal
	if position == 0 || position > uint64(len(journal)) {
		return nil
	}
	return journal[position-1]
}

func tagOf(e *pb.Entry) string {
	if events := e.GetEvents(); len(events) > 0 && bytes.HasPrefix(events[0].Data, []byte(`["`+unnamed)) {
		return string(bytes.Split(events[0].Data, []byte(`"`))[1])
	}
	return tagOfID(e.GetRequest().GetId())
}

func tagOfID(id *pb.RequestID) string {
	if id.GetSequence() > 0 {
		return fmt.Sprint(id.Name, "-", id.Sequence)
	}
	return id.GetName()
}

func ran(e *pb.Entry) bool { return e.GetRequest() != nil && e.Request.Refusal == nil }

func discarded(e *pb.Entry) bool { return e.GetRequest().GetRefusal().GetCode() == "discarded" }

func settled(s pb.CommitmentState) bool {
	return s == pb.CommitmentState_FULFILLED || s == pb.CommitmentState_CANCELLED
}

func opened(e *pb.Entry) []string {
	var ids []string
	for _, change := range e.GetCommitments() {
		if change.GetOpen() != nil {
			ids = append(ids, change.Id)
		}
	}
	return ids
}
