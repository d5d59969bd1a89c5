// Package kinds has what a host keeps of each kind that it runs: its actions, and what is known of its builds, sizes and speed.
package kinds

import (
	"errors"
	"log/slog"
	"sync/atomic"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/host/executor"
)

// Kind is a kind as one host runs it.
type Kind struct {
	kind.Kind
	// Apart means that its code runs in another process, which is watched for deaths and hangs.
	Apart bool
	// ForReaders, CopiesState, Trouble, Code and Internal are as in kind.Hosted.
	ForReaders  kind.Kind
	CopiesState bool
	Trouble     func() string
	Code        *tesselv1.KindCode
	Internal    []string
	// Actions has each under its name and its aliases.
	Actions        map[string]*Action
	HasLongActions bool
	HasStops       bool
	Slowness       Slowness
	Size           decide.UsualSize
	// Lineage is nil for a kind that no build can change.
	Lineage *Lineage
	// Index numbers a host's kinds from 0.
	Index           int
	HandlerFailures atomic.Uint64

	ignores kind.IgnoresOutcomes
	show    func([]byte) []byte
	away    func() bool
}

// New gives each of a kind's actions its pools of calls and checks. mayCall may be nil.
func New(hosted kind.Hosted, e *executor.Executor, mayCall func() error, provisional bool) *Kind {
	k := &Kind{
		Kind: hosted.Kind, Apart: hosted.Trouble != nil, ForReaders: hosted.ForReaders, CopiesState: hosted.CopiesState, Trouble: hosted.Trouble,
		Code: hosted.Code, Internal: hosted.Internal, Actions: map[string]*Action{}, Lineage: newLineage(hosted, provisional), show: hosted.Show, away: hosted.Away,
	}
	k.ignores, _ = hosted.Kind.(kind.IgnoresOutcomes)
	if k.ForReaders == nil {
		k.ForReaders = hosted.Kind
	}
	for name, performer := range hosted.Performers {
		if hosted.Aliases[name] != "" {
			continue
		}
		action := &Action{
			Performer: performer, Names: []string{name}, Repeat: hosted.Repeats[name], Checks: kind.CanCheck(performer),
			ReportWithin: hosted.ReportWithin[name], System: hosted.Systems[name], mayCall: mayCall, stopper: kind.StopperOf(performer),
		}
		action.CallPool, action.CheckPool = e.Add(k.Name(), name, hosted.Limits[name], hosted.CallsAtOnce)
		k.Actions[name], k.HasLongActions = action, k.HasLongActions || action.ReportWithin > 0
		if action.Stops() {
			k.HasStops, action.StopSlots = true, newStopSlots(hosted.CallsAtOnce)
		}
	}
	for alias, name := range hosted.Aliases {
		action := k.Actions[name]
		k.Actions[alias], action.Names = action, append(action.Names, alias)
		action.CallPool.Alias(alias)
	}
	k.warnOfUnknownSystems(e.Log)
	return k
}

// IgnoresOutcome is false unless the kind is a kind.IgnoresOutcomes.
func (k *Kind) IgnoresOutcome(action string) bool {
	return k.ignores != nil && k.ignores.IgnoresOutcome(action)
}

// IsAway reports whether the kind's process is being started again. k may be nil.
func (k *Kind) IsAway() bool { return k != nil && k.away != nil && k.away() }

// Shown encodes a state for readers, who do not need it to come back as it is.
func (k *Kind) Shown(view *decide.View) (*tesselv1.Snapshot, error) {
	snapshot, err := view.Snapshot()
	switch inexact, is := errors.AsType[*kind.InexactError](err); {
	case is && len(inexact.Shown) > limits.SnapshotBytes:
		return nil, decide.StateTooLargeError(len(inexact.Shown))
	case is:
		return &tesselv1.Snapshot{Version: inexact.Version, Data: inexact.Shown}, nil
	case err == nil && k.show != nil:
		snapshot.Data = k.show(snapshot.Data)
	}
	return snapshot, err
}

// warnOfUnknownSystems tells of them at the start, since the first sign would otherwise be a doubt that never ends.
func (k *Kind) warnOfUnknownSystems(log *slog.Logger) {
	for name, action := range k.Actions {
		endsDoubts := action.Repeat == tesselv1.Repeat_DEDUPLICATED || action.Checks && action.Repeat == tesselv1.Repeat_NEVER
		if name == action.Names[0] && endsDoubts && !action.System.Known() {
			log.Warn("a performer has no System or Address, so after a crash only a check that finds its work done ends a doubt", "kind", k.Name(), "action", name)
		}
	}
}

// quickSteps is how many in a row end a kind's slowness.
const quickSteps = 32

// Slowness says whether a kind's handlers have been slow of late.
type Slowness struct{ stepsLeft atomic.Int32 }

// Slow holds from a slow step until enough quick ones.
func (s *Slowness) Slow() bool { return s.stepsLeft.Load() > 0 }

// Note takes a step that was timed.
func (s *Slowness) Note(slow bool) {
	if slow {
		s.stepsLeft.Store(quickSteps)
	} else if s.Slow() {
		s.stepsLeft.Add(-1)
	}
}
