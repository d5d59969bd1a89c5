// Package builtin holds the kind "log", which makes the stock binary useful
// from any language: it appends events, and owes HTTP calls to named targets.
//
// It is written on package kind, not on the typed API, since its events have
// whatever types the caller gives them.
package builtin

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"time"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/host/sender"
)

const (
	snapshotVersion = 1
	snapshotBytes   = 16
)

// Log returns the kind "log". Each target is an action, under the target's name.
func Log(targets map[string]Target) tessel.Hostable {
	l := &logKind{targets: map[string]kind.Performer{}, repeats: map[string]tesselv1.Repeat{}, limits: map[string]kind.Limits{}, offline: map[string]bool{}}
	l.within, l.systems = map[string]time.Duration{}, map[string]kind.System{}
	for name, target := range targets {
		l.targets[name], l.repeats[name] = newCaller(target), target.Repeat
		limits := kind.Limits{MinCalls: target.MinCalls, MaxCalls: target.MaxCalls, TotalCalls: target.TotalCalls, Timeout: cmp.Or(target.Timeout, sender.DefaultTimeout)}
		l.within[name], l.systems[name] = target.ReportWithin, target.system(name)
		if target.StartsOffline {
			l.offline[name], l.repeats[name] = true, tesselv1.Repeat_HARMLESS
		}
		if target.Counts {
			l.targets[name], limits.Timeout = new(Counter), 0 // It is a performer in the process, and has no queue.
		}
		l.limits[name] = limits
	}
	return l
}

type logKind struct {
	targets map[string]kind.Performer
	repeats map[string]tesselv1.Repeat
	limits  map[string]kind.Limits
	systems map[string]kind.System
	within  map[string]time.Duration
	// offline has the targets that start offline.
	offline map[string]bool
}

func (l *logKind) Hosted() kind.Hosted {
	return kind.Hosted{Systems: maps.Clone(l.systems), Kind: l, Performers: l.targets, Repeats: l.repeats, Limits: l.limits, ReportWithin: l.within, Show: show}
}

func (*logKind) Name() string { return subject.LogKind }

func (l *logKind) New() kind.State { return &logState{kind: l} }

// IgnoresOutcome implements kind.IgnoresOutcomes.
func (*logKind) IgnoresOutcome(string) bool { return true }

func (*logKind) ExactSince() uint32 { return 1 }

func (l *logKind) Restore(version uint32, data []byte) (kind.State, error) {
	if version != snapshotVersion || len(data) != snapshotBytes {
		return nil, fmt.Errorf("cannot read a log snapshot of version %d and %d bytes", version, len(data))
	}
	return &logState{kind: l, events: binary.BigEndian.Uint64(data), lastEventAt: binary.BigEndian.Uint64(data[8:])}, nil
}

type logState struct {
	kind        *logKind
	events      uint64
	lastEventAt uint64
}

func (s *logState) Apply(position uint64, _ *tesselv1.Event) error {
	s.events++
	s.lastEventAt = position
	return nil
}

func (s *logState) Snapshot() (uint32, []byte, error) {
	data := binary.BigEndian.AppendUint64(make([]byte, 0, snapshotBytes), s.events)
	return snapshotVersion, binary.BigEndian.AppendUint64(data, s.lastEventAt), nil
}

func show(snapshot []byte) []byte {
	return fmt.Appendf(nil, `{"events":%d,"last_event_at":%d}`, binary.BigEndian.Uint64(snapshot), binary.BigEndian.Uint64(snapshot[8:]))
}
