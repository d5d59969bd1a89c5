package record

import (
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Time is a wall-clock time of the process that writes it, in Unix nanoseconds.
// It must come from a clock that no fault moves.
type Time int64

// TimeOf converts a time.
func TimeOf(t time.Time) Time { return Time(t.UnixNano()) }

// Add moves the time on.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Item is a pointer to one of this file's structs.
type Item interface {
	// fields lists the item's fields to a coder, and returns its kind.
	fields(c *coder) kind
}

// History stands for the Sent and Saved of a subject's set-up steps, which have
// the stream HistoryStream and the Seq 0 to Steps-1, and may be saved in any order.
type History struct {
	Subject        uint32
	Steps, Commits uint32
	// Sum adds up the Hash of each step's own Tally.
	Sum uint64
}

// Add counts one step, given the Tally of its own payloads.
func (h *History) Add(events Tally, commit bool) {
	h.Steps++
	h.Sum += events.Hash
	if commit {
		h.Commits++
	}
}

// Sent is a step that a caller is about to send.
type Sent struct {
	Step StepID
	// Meant is when the step was due, and At when the generator got to it.
	Meant, At Time
	// Events is the Tally of this step's payloads alone.
	Events  Tally
	Commit  bool
	Onboard bool
}

// Answer is what a caller learned about a step. AnswerOf makes one from a receipt.
type Answer struct {
	Step   StepID
	At     Time
	Status Status
	// Position, Epoch and Result are set for Saved and Provisional. Position and
	// Epoch are also set for Rejected, and for a Refused that has an entry.
	Position, Epoch uint64
	// Result is ResultOf the receipt or, with Listed, the low half of the entry's run.
	Result uint32
	// Code is the refusal's. A Refused or Retry without one has no reason, which breaks a promise.
	Code string
}

// Listed is the Code of a Rejected answer that was found in the cluster's list of rejected steps.
const Listed = "listed"

// Status is the kind of an Answer.
type Status uint8

// The statuses.
const (
	Saved Status = iota + 1
	Queued
	// Refused is final: the request never runs.
	Refused
	// Retry is a refusal of one attempt.
	Retry
	Provisional
	// Rejected withdraws a Provisional.
	Rejected
	// Unknown is the runtime's own answer that the request may have run.
	Unknown
	// Failed means that the caller could not connect, or saw its connection break
	// or miss its heartbeats.
	Failed
	// GaveUp means that the caller stopped trying. It is not an answer from the cluster.
	GaveUp
)

func (s Status) String() string {
	names := [...]string{"saved", "queued", "refused", "refused for now", "provisional", "rejected", "unknown", "connection failed", "gave up"}
	if s < Saved || s > GaveUp {
		return fmt.Sprintf("status %d", s)
	}
	return names[s-1]
}

// AnswerOf sums up a receipt.
func AnswerOf(step StepID, at Time, r *tesselv1.Receipt) Answer {
	a := Answer{Step: step, At: at, Status: Unknown, Position: r.GetPosition(), Epoch: r.GetEpoch(), Code: r.GetRefusal().GetCode()}
	switch r.GetStatus() {
	case tesselv1.Status_SAVED:
		a.Status, a.Result = Saved, ResultOf(r.GetData(), r.GetCommitments())
	case tesselv1.Status_PROVISIONAL:
		a.Status, a.Result = Provisional, ResultOf(r.GetData(), r.GetCommitments())
	case tesselv1.Status_REJECTED:
		a.Status = Rejected
	case tesselv1.Status_QUEUED:
		a.Status = Queued
	case tesselv1.Status_REFUSED:
		a.Status = Refused
		if r.GetRefusal().GetRetryAfterMs() > 0 {
			a.Status = Retry
		}
	}
	return a
}

// Synced is a tractor learning that its subject's journal is saved up to the
// entry with this position and hash.
type Synced struct {
	Subject  uint32
	At       Time
	Position uint64
	Hash     []byte
}

// Read is one page of saved entries that a reader got by following its cursor.
type Read struct {
	// Reader is unique in the record.
	Reader, Subject uint32
	At              Time
	// Replay says that the reader asked to start from position 1.
	Replay bool
	// Head is the newest position that the server told of, or 0 if it told of none.
	Head    uint64
	Entries []Seen
	// Last says that the reader stops here, for good or until its next window.
	Last bool
}

// Seen is an entry that a reader was given. SeenOf makes it.
type Seen struct {
	Position uint64
	Content  uint32
}

// Glance is a plain read of a subject's newest position, which is 0 if it does not exist.
type Glance struct {
	Subject uint32
	// Began is taken before the call, and At after it.
	Began, At Time
	Head      uint64
}

// Action is a request that reached the outside system.
type Action struct {
	At Time
	// Step is from the Order in the body; the rest is from the headers.
	Step            StepID
	Key, Commitment string
	Epoch           uint64
	// TurnedAway says that it did not run, because a look-up had closed its key.
	TurnedAway bool
}

// LongAction is the name of the one long action, and ReportWithin is how long that may be silent.
const (
	LongAction   = "haul"
	ReportWithin = 2 * time.Second
)

// Report is what the outside system said of a long action. It sends one at a time for each.
type Report struct {
	// Answered is 0 if no final answer came.
	At, Answered Time
	Step         StepID
	Commitment   string
	// Outcome is as in the API's request.
	Outcome uint8
	// Stray says that its token named a release that was never made.
	Stray, Refused bool
}

// Stop is a host's word to the outside system to give up a long action.
type Stop struct {
	At              Time
	Step            StepID
	Key, Commitment string
	// Released is the position of the release that its token named.
	Released uint64
	// Answered is false if the system gave an error.
	Answered bool
}

// Fault is one scenario.Hit, as it struck.
type Fault struct {
	// Hit is, for a scenario, the index in Plan.Hits. Faults with the same Hit are
	// shares of one, which lasts from the first At until the last Lifted.
	Hit uint32
	At  Time
	// Verb is as in a scenario file.
	Verb string
	// Targets names the machines that it struck, or else the groups. A drain has
	// the servers' names, as in Placement and Drained.
	Targets []string
	// Subjects lists those that it named or whose host it struck, which are no
	// bystanders. Subjects that move to a host while it is cut, stalled or the
	// like need not be listed.
	Subjects []uint32
	// Offline lists the tractors that it stops or cuts off: scenario.Hit.Offline.
	Offline []uint32
	// LosesDisk says that the tractors in Subjects restart with an old or empty disk.
	LosesDisk bool
}

// Lifted says that a Fault was undone.
type Lifted struct {
	Hit uint32
	At  Time
}

// Placement lists the subjects that a server ran at time 0.
type Placement struct {
	Server   string
	Subjects []uint32
}

// Drained says that a server was seen to run no subjects.
type Drained struct {
	Server string
	At     Time
}

// Ousted says that an operator was told that the takeover of a subject's epoch is accepted.
type Ousted struct {
	Subject uint32
	At      Time
	Epoch   uint64
}

// Usage is what one server used. Several for one name, as after restarts, add up.
type Usage struct {
	Server string
	// CPU is the processor time spent during the timeline.
	CPU       time.Duration
	PeakBytes uint64
	// Flush, unless 0, is the median time of a small write and fsync on its disk.
	Flush time.Duration
}

// MachineUse is what was spent on the run's machine between two times.
type MachineUse struct {
	From, To Time
	// Cores counts those that the run may use. Busy and Withheld are their time at work, and kept from them by a virtual machine's host.
	Cores          uint32
	Busy, Withheld time.Duration
	// These are the processor time of the run's own processes.
	Servers, Tractors, Callers time.Duration
	// Flushes has the time of each flush of a server's log.
	Flushes []time.Duration
}

// Footprint is the peak memory so far of a process that runs one tractor.
type Footprint struct {
	Subject   uint32
	PeakBytes uint64
}

// Journal is one page of the audit of a subject's journal.
type Journal struct {
	Subject uint32
	// Began is taken before the page was asked for.
	Began   Time
	Entries []Link
	// Complete says that the page ends at the head that the server told of.
	Complete bool
}

// Link is a JournalEntry's raw and hash.
type Link struct{ Raw, Hash []byte }

// Commitment is a commitment as the audit listed it.
type Commitment struct {
	Subject uint32
	// Raw is a tesselv1.Commitment in protobuf's binary form.
	Raw []byte
}

// Expired says that a subject's entries had expired through a position, once its commitments were listed.
type Expired struct {
	Subject uint32
	Through uint64
}

// Audited says that the whole audit was made.
type Audited struct{ At Time }
