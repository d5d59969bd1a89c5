package actor

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/host/kinds"
	"github.com/tessel-freight/tessel/internal/host/load"
)

// Effects is what some of one shard's subjects want done. Its lists are carried out in this order, each in one call.
type Effects struct {
	Counts Counts
	// Steps are to be proposed, in order.
	Steps []Step
	// Others are the rare effects, in order.
	Others []Effect
	// Loads are to be started, and Lookups answered.
	Loads   []StartLoad
	Lookups []*Lookup
	// Notices are for the callers that await settlements.
	Notices []Notice
	// Grants have their answers.
	Grants  []*Grant
	Replies reply.Buffer
	// Calls have their releases saved, and are to be started.
	Calls []*calls.Call
}

// Counts has changes to the figures of a host and of a calls.Shard.
type Counts struct {
	StepsSaved, FencedWrites uint64
	Attempts, Releases       int64
	// Bytes is of memory, and Answered is the weight of the requests that have their replies.
	Bytes, Answered int64
	Settling        Turnover
}

// Step is one that is decided. Its result comes back by Mail.AddResult or InFlight.SetResult.
type Step struct {
	By       Mailbox
	InFlight *InFlight
	Command  []byte
	// Releases says that its InFlight needs a round. Large is as in permit.LargeSteps.
	Releases, Large bool
}

// StartLoad may come twice for a load, the second time as urgent.
type StartLoad struct {
	Load   *load.Load
	Urgent bool
}

// Lookup asks the shard about a request's id. It only saves a discarded step, since the shard refuses a repeat anyway.
// So its Outcome is left nil after an error.
type Lookup struct {
	isEvent
	To      Mailbox
	Ask     tesselv1.GetOutcomeRequest
	Outcome *pb.Outcome
	request *Request
}

// Notice is news of a commitment. With neither Opened nor a Settlement, this host may not see its end.
type Notice struct {
	Commitment string
	// Opened says that a caller may be about to await it.
	Opened     bool
	Settlement *tesselv1.Settlement
}

// Effect is one of the types below, a *Read, a *Survey, a SendStop or a *calls.Check.
type Effect any

type (
	// Hold says which run holds the subject, as far as it knows, or 0.
	Hold struct {
		By  Mailbox
		Run uint64
	}
	// SetAlarm asks for a Rang at an uptime, in place of any earlier alarm. 0 asks for none.
	SetAlarm struct {
		To Mailbox
		At time.Duration
	}
	// Answer ends an Asker's wait.
	Answer struct {
		To  Asker
		Yes bool
		Why *tesselv1.Refusal
	}
	// PostReport sends a report to the subject's inbox. It counts in Counts.Releases until the shard has it.
	PostReport struct {
		Subject string
		Report  *tesselv1.Report
	}
	// FetchReceipt answers a retry whose first result the shard's leader must fetch, or else with StandIn.
	FetchReceipt struct {
		Ask     *tesselv1.GetOutcomeRequest
		Digest  uint64
		StandIn *tesselv1.Receipt
		ReplyTo reply.Receiver
		Index   int
	}
	// BeginProbe asks for a ProbeSaved.
	BeginProbe struct {
		To    Mailbox
		Probe *crashguard.Probe
	}
	// EndProbe says how one has ended.
	EndProbe struct {
		Probe *crashguard.Probe
		How   pb.TrialStage
	}
	// DropNote ends an earlier host's probe, whose input will not come again.
	DropNote struct{ Note *pb.Trial }
	// Pin says whether the subject may be pinned to this host.
	Pin struct {
		Subject string
		Pinned  bool
	}
	// KeepStandby passes on the state of a subject whose run has ended.
	KeepStandby struct {
		Subject string
		Kind    *kinds.Kind
		View    *decide.View
		Tail    decide.Tail
	}
	// AuditLater asks for an Audited.
	AuditLater struct {
		Subject string
		Kind    *kinds.Kind
	}
	// MoveClock has the shard save a command that changes nothing. An image counts a quiet time from the
	// shard's last batch, so on an idle shard each load would find as much of it left.
	MoveClock struct{}
	// HandlerFailed is for the log.
	HandlerFailed struct {
		Subject string
		decide.Failure
	}
)

func (a *Subject) emit(e Effect) { a.scratch.Others = append(a.scratch.Others, e) }

// HandlerFailed implements decide.Host.
func (a *Subject) HandlerFailed(f decide.Failure) { a.emit(HandlerFailed{a.ID, f}) }
