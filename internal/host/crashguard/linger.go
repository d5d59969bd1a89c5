package crashguard

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/base"
)

// Code that was given up, as hung or for a move, runs on, and may yet end the process, as by using up its memory. So it stays under a probe of
// its own until it returns. That can be for ever, and every kill meanwhile counts against it. Such probes therefore set
// no subject aside: only the same code on the same input rests, and fails at once as it would have after hanging.

// lingeringMemory is how long such a probe is kept after its rest. Its input may never come again.
const lingeringMemory = 24 * time.Hour

// lingering is a shard's part in those probes.
type lingering struct {
	// known spares a step the lock until some subject has had one.
	known atomic.Bool

	mu sync.Mutex
	// earlier has those of other processes, by subject.
	earlier map[string][]*pb.Trial
	// running counts the goroutines that are on each probe of this process.
	running map[lingerer]*lingerProbe
}

type lingerer struct {
	subject string
	suspect uint64
}

type lingerProbe struct {
	note       *pb.Trial
	goroutines int
}

// TakeLingering moves those probes out of the image of a subject that no host holds.
func (s *Shard) TakeLingering(subject string, image *pb.Image) {
	var kept []*pb.Trial
	image.Trials = slices.DeleteFunc(image.Trials, func(probe *pb.Trial) bool {
		switch {
		case probe.Input != pb.TrialInput_LINGERING_INPUT:
			return false
		case s.Clock.Now().Sub(probe.NextTry()) > lingeringMemory:
			s.Note(probe, pb.TrialStage_TRIAL_ENDED, func() {})
		default:
			kept = append(kept, probe)
		}
		return true
	})
	l := &s.lingering
	if len(kept) == 0 && !l.known.Load() {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.earlier == nil {
		l.earlier = map[string][]*pb.Trial{}
	}
	if l.earlier[subject] = kept; len(kept) == 0 {
		delete(l.earlier, subject)
	}
	l.known.Store(len(l.earlier) > 0)
}

// Linger keeps a suspect under a probe until returned is closed. A host that is stopping begins none, since its end is no death.
func (s *Shard) Linger(subject string, suspect uint64, returned <-chan struct{}) {
	if s.Left.Load() {
		return
	}
	key := lingerer{subject, suspect}
	if note := s.lingering.enter(key, s); note != nil && s.Policy.Marks != nil {
		s.Policy.Marks.Calling(suspect)
	} else if note != nil {
		s.open.Store(note, nil)
		s.Note(note, pb.TrialStage_TRIAL_BEGUN, func() {})
	}
	go func() {
		if base.Await(s.Ctx, returned); s.Ctx.Err() != nil {
			return
		}
		if note := s.lingering.leave(key); note != nil && s.Policy.Marks != nil {
			s.Policy.Marks.Called(suspect, true)
		} else if note != nil {
			s.open.Delete(note)
			s.Note(note, pb.TrialStage_TRIAL_ENDED, func() {})
		}
	}()
}

// enter returns the note of a new probe, or nil if one is under way.
func (l *lingering) enter(key lingerer, s *Shard) *pb.Trial {
	l.mu.Lock()
	defer l.mu.Unlock()
	if probe := l.running[key]; probe != nil {
		probe.goroutines++
		return nil
	}
	last := UnendedOf(l.earlier[key.subject], pb.TrialInput_LINGERING_INPUT, key.suspect)
	note := &pb.Trial{
		Subject: key.subject, Input: pb.TrialInput_LINGERING_INPUT, Suspect: key.suspect, SetAsideUnixMs: s.Clock.Now().UnixMilli(),
		Id: rand.Uint64(), Count: last.GetCount() + 1, Hosts: []*tesselv1.Host{s.Self}, Builds: s.buildsAfter(last),
	}
	if note.Builds == nil && s.Build != "" {
		note.Builds = []string{s.Build} // The shard may count it after a probe that this host has not seen.
	}
	if l.running == nil {
		l.running = map[lingerer]*lingerProbe{}
	}
	l.running[key] = &lingerProbe{note, 1}
	return note
}

// leave returns the probe's note if that was its last goroutine, and otherwise nil.
func (l *lingering) leave(key lingerer) *pb.Trial {
	l.mu.Lock()
	defer l.mu.Unlock()
	probe := l.running[key]
	if probe.goroutines--; probe.goroutines > 0 {
		return nil
	}
	delete(l.running, key)
	if earlier, found := l.earlier[key.subject]; found {
		l.earlier[key.subject] = slices.DeleteFunc(earlier, func(t *pb.Trial) bool { return t.Suspect == key.suspect })
	}
	return probe.note
}

// LingeringRest says how long a suspect must still wait, if some of its deaths are excused.
func (s *Shard) LingeringRest(subject string, suspect uint64, excused uint32) (deaths uint32, left time.Duration) {
	l := &s.lingering
	if s.Policy.Marks != nil {
		return s.Policy.Marks.RestOfCall(suspect, excused)
	}
	if !l.known.Load() {
		return 0, 0
	}
	l.mu.Lock()
	last := UnendedOf(l.earlier[subject], pb.TrialInput_LINGERING_INPUT, suspect).CloneVT()
	l.mu.Unlock()
	if deaths = last.Deaths(); deaths < limits.Trials+excused || !slices.Contains(last.Builds, s.Build) {
		return deaths, 0
	}
	last.Survivors += excused
	began := time.UnixMilli(last.SetAsideUnixMs)
	return deaths, last.NextTry().Sub(began) - s.Clock.Now().Sub(began).Abs()
}

// Bar returns nil, or a failure to stand in for code that rests on a server or a worker.
func (s *Shard) Bar(subject string, suspect uint64) *tesselv1.Refusal {
	deaths, left := s.LingeringRest(subject, suspect, 0)
	if left <= 0 {
		return nil
	}
	return refusal.New(refusal.HandlerHung, "the code did not return before its process died, %d times in a row; this build does not run it again for %v", deaths, left.Round(time.Second))
}
