package actor

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/host/executor"
	"github.com/tessel-freight/tessel/internal/host/kinds"
	"github.com/tessel-freight/tessel/internal/host/permit"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// Host is what all of a host's subjects share.
type Host struct {
	Executor *executor.Executor
	// KeyRules and HostOfCommand are as in host.Config.
	KeyRules      func() *pb.KeyRules
	HostOfCommand func(kind, command string) string
	Settling      Settling
	// ChecksInvariants has each turn end with a walk through its subject's lists. It is for tests.
	ChecksInvariants bool
	// keysFlow says, by a key's shard, that the last word on such a key was a first grant. Shards may share a place.
	keysFlow [256]atomic.Bool
	// failedTimers is the set of alarms that a tractor leaves to the inbox.
	failedTimers sync.Map
}

// Shard is what one shard's subjects consult. They call nothing in it that waits, but for the encoder in States.
type Shard struct {
	*base.Shard
	*Host
	Guard  *crashguard.Shard
	Calls  *calls.Shard
	States States
	Cores  *permit.Cores
	Large  permit.LargeSteps
	// EndingActions keeps every turn to one step, since a tractor's stop waits for what is in the mail.
	EndingActions atomic.Bool
	// EndingHalts follows once the calls that the stop waits for have ended.
	EndingHalts atomic.Bool
	// grantedRun is the last run that was offered a first grant.
	grantedRun atomic.Uint64
}

// States is what a turn needs of a load.Shard.
type States interface {
	EnrolledLongAfter(came time.Duration) bool
	HasRoomForSnapshot(*decide.Tail) bool
	HoldsBackSnapshot(id string, k *kinds.Kind, view *decide.View, entries int) bool
	Snapshot(k *kinds.Kind, id string, view *decide.View, tail *decide.Tail) (usable bool)
	Measure(k *kinds.Kind, id string, view *decide.View, tail *decide.Tail) (usable bool)
}

// Worker is whoever runs a turn.
type Worker interface {
	// Flush carries out the effects so far. urgent says that decided steps must not wait for more.
	Flush(urgent bool)
	// Stopwatch times handlers. It is never 0.
	Stopwatch() time.Duration
	// CutShort reports whether the turn must end after its step, since a hand-over waits for the next.
	CutShort() bool
}

// Scratch is what a worker lends to each subject whose turn it runs.
type Scratch struct {
	Effects
	Worker Worker
	Draft  decide.Draft
	// Now is for the turn's first step, and zero once that has used it.
	Now time.Time
	// ByKind has the steps that Counts.StepsSaved counts.
	ByKind []KindCounts

	// drafted is the draft's step, until that is proposed.
	drafted *InFlight
	// input is the one that answers for the handler which is running.
	input kind.Input
	// begun counts the steps that it began, and began is when the latest did, if that is timed.
	begun uint32
	began time.Duration
	// slowFor is how long the turn's slow steps have taken.
	slowFor time.Duration
	// room is where the next commands are encoded. They are answered in order, so none keeps much more alive.
	room     []byte
	recycled recycled
}

// roomBytes is how much memory is taken for commands at once.
const roomBytes = 32 << 10

func (s *Scratch) encode(c *pb.Command) (command []byte) {
	switch size := c.SizeVT(); {
	case size > roomBytes/8:
		command = make([]byte, size)
	case size > len(s.room):
		s.room = make([]byte, roomBytes)
		fallthrough
	default:
		command, s.room = s.room[:size:size], s.room[size:]
		prefetch.Bytes(s.room[:min(2*size, len(s.room))])
	}
	_, _ = c.MarshalToSizedBufferVT(command) // It cannot fail.
	return command
}

// stepTime is the wall time of a step.
func (a *Subject) stepTime() time.Time {
	now := a.scratch.Now
	if a.scratch.Now = (time.Time{}); now.IsZero() {
		return a.shard.Clock.Now()
	}
	return now
}
