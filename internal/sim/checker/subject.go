package checker

import (
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// never is the time of something that did not happen.
const never record.Time = math.MaxInt64

// subject is all the evidence about one subject.
type subject struct {
	checker *checker
	number  uint32
	id      string

	mu      sync.Mutex // held while an item is applied
	streams []stream
	// rare holds the answers that do not fit in a step: final refusals,
	// rejections, and receipts that differ from the step's first.
	rare    map[record.StepID][]record.Answer
	history history
	syncs   []syncMark
	readers []*reader
	glances []record.Glance
	ousters []record.Ousted
	actions []*record.Action
	// reports and stops are keyed by commitment.
	reports map[string][]record.Report
	stops   map[string][]record.Stop
	// started has when the outside system began each step's action.
	started map[record.StepID]record.Time
	listed  []*tesselv1.Commitment
	expired uint64   // the last position that has
	faults  []*fault // that named it or struck its host
	outages []*fault // that took its tractor offline
	journal journal
	// footprint is the peak memory of its tractor's own process.
	footprint uint64
}

// stream holds one stream's steps to a subject, by Seq.
type stream struct {
	id    uint16
	count uint32
	steps []step
}

// step is what is known of one request. It has no pointers, and is kept small.
type step struct {
	meant    record.Time
	answered record.Time // first told saved, queued, refused or provisional
	acked    record.Time // first told saved
	// position, epoch and result are those of the first receipt loaded.
	position      uint64
	epoch, result uint32
	events        uint32
	content       uint32 // the low half of the hash of its payloads
	entry         uint32 // where the journal has it, or 0
	flags         flags
}

type flags uint32

const (
	sent flags = 1 << iota
	commits
	onboard
	orphaned // its caller's process was killed
	receiptSaved
	receiptProvisional
	provisional
	queued
	rejected
	listedRejected  // the cluster's list of rejected steps has it
	listedCancelled // the commitment of a rejected entry of it is listed as cancelled
	uncertain       // an attempt ended with no word on whether it ran
	heard           // it got an answer of some kind, or saw its connection fail
	unsettled       // its commitment was open or in doubt at the audit
	toldOffline     // an attempt was refused because a tractor was offline

	// How its commitment ended.
	chosenKey
	ranOnce        // it is fulfilled by evidence, and the outside system ran it once
	cancelledUnrun // it is cancelled by evidence or on request, and never ran
	doubted        // it is still in doubt
	doubtedInVain  // although no kill can have cut its call short
	ruled          // an operator settled it
)

func (st *step) is(f flags) bool { return st.flags&f != 0 }

func (s *subject) stream(id uint16) *stream {
	for i := range s.streams {
		if s.streams[i].id == id {
			return &s.streams[i]
		}
	}
	return nil
}

// sent finds a step that a caller sent to this subject.
func (s *subject) sent(id record.StepID) *step {
	if in := s.stream(id.Stream); in != nil && id.Subject == s.number && id.Seq < in.count && in.steps[id.Seq].is(sent) {
		return &in.steps[id.Seq]
	}
	return nil
}

// steps visits every step that was sent.
func (s *subject) steps() iter.Seq2[record.StepID, *step] {
	return func(yield func(record.StepID, *step) bool) {
		for _, in := range s.streams {
			for seq := range in.steps {
				if st := &in.steps[seq]; st.is(sent) && !yield(record.StepID{Subject: s.number, Stream: in.id, Seq: uint32(seq)}, st) {
					return
				}
			}
		}
	}
}

// answers visits a step's distinct receipts, final refusals and rejections.
func (s *subject) answers(id record.StepID, st *step) iter.Seq[record.Answer] {
	return func(yield func(record.Answer) bool) {
		first := record.Answer{Step: id, Position: st.position, Epoch: uint64(st.epoch), Result: st.result}
		if first.Status, first.At = record.Provisional, st.answered; st.is(receiptProvisional) && !yield(first) {
			return
		}
		if first.Status, first.At = record.Saved, st.acked; st.is(receiptSaved) && !yield(first) {
			return
		}
		for _, a := range s.rare[id] {
			if !yield(a) {
				return
			}
		}
	}
}

// lostDisk reports whether the subject's tractor lost its disk after the step was made.
func (s *subject) lostDisk(st *step) bool {
	return slices.ContainsFunc(s.faults, func(f *fault) bool { return f.LosesDisk && f.until.Add(s.checker.Skew) >= st.meant })
}

// story is the callers' side of a step's history, followed by more.
func (s *subject) story(id record.StepID, st *step, more ...Fact) []Fact {
	c := s.checker
	facts := []Fact{c.seen(st.meant, "a caller sends %v, with %d event(s)%s", id, st.events, when(st.is(commits), " and a commitment"))}
	if st.is(queued) {
		facts = append(facts, c.seen(st.answered, "the caller is told: queued"))
	}
	for a := range s.answers(id, st) {
		switch a.Status {
		case record.Saved, record.Provisional:
			facts = append(facts, c.seen(a.At, "the caller is told: %v at position %d in epoch %d, with result %08x", a.Status, a.Position, a.Epoch, a.Result))
		default:
			facts = append(facts, c.seen(a.At, "the caller is told: %v%s", a.Status, when(a.Code != "", " ("+a.Code+")")))
		}
	}
	return append(facts, more...)
}

func when(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}
