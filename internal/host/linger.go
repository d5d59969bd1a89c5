package host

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
)

// Code that was given up, as hung or for a move, runs on, and may yet end the process, as by using up its memory. So it stays on a trial of
// its own until it returns. That can be for ever, and every kill meanwhile counts against it. Such trials therefore set
// no subject aside: only the same code on the same input rests, and fails at once as it would have after hanging.

// EncoderSuspect stands for a state's encoder. It is even, as no input's suspect is.
const EncoderSuspect = 2

func entrySuspect(position uint64) uint64    { return position<<3 | 4 }
func snapshotSuspect(position uint64) uint64 { return position<<3 | 6 }

// lingeringMemory is how long such a trial is kept after its rest. Its input may never come again.
const lingeringMemory = 24 * time.Hour

// lingering is a table's part in those trials.
type lingering struct {
	// known spares a step the lock until some subject has had one.
	known atomic.Bool

	mu sync.Mutex
	// earlier has those of other processes, by subject.
	earlier map[string][]*pb.Trial
	// running counts the goroutines that are on each trial of this process.
	running map[lingerer]*lingerTrial
}

type lingerer struct {
	subject string
	suspect uint64
}

type lingerTrial struct {
	note       *pb.Trial
	goroutines int
}

// takeLingering moves those trials out of the image of a subject that no host holds.
func (t *table) takeLingering(subject string, image *pb.Image) {
	var kept []*pb.Trial
	image.Trials = slices.DeleteFunc(image.Trials, func(trial *pb.Trial) bool {
		switch {
		case trial.Input != pb.TrialInput_LINGERING_INPUT:
			return false
		case t.host.clock.Now().Sub(trial.NextTry()) > lingeringMemory:
			t.noteTrial(trial, pb.TrialStage_TRIAL_ENDED, func() {})
		default:
			kept = append(kept, trial)
		}
		return true
	})
	l := &t.lingering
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

// linger keeps a suspect on trial until returned is closed. A host that is stopping begins none, since its end is no death.
func (t *table) linger(subject string, suspect uint64, returned <-chan struct{}) {
	if t.hasLeft() {
		return
	}
	h, key := t.host, lingerer{subject, suspect}
	if note := t.lingering.enter(key, h); note != nil && h.provisional != nil {
		h.provisional.Calling(suspect)
	} else if note != nil {
		t.openTrials.Store(note, nil)
		t.noteTrial(note, pb.TrialStage_TRIAL_BEGUN, func() {})
	}
	go func() {
		if await(h.ctx, returned); h.ctx.Err() != nil {
			return
		}
		if note := t.lingering.leave(key); note != nil && h.provisional != nil {
			h.provisional.Called(suspect, true)
		} else if note != nil {
			t.openTrials.Delete(note)
			t.noteTrial(note, pb.TrialStage_TRIAL_ENDED, func() {})
		}
	}()
}

// enter returns the note of a new trial, or nil if one is under way.
func (l *lingering) enter(key lingerer, h *Host) *pb.Trial {
	l.mu.Lock()
	defer l.mu.Unlock()
	if trial := l.running[key]; trial != nil {
		trial.goroutines++
		return nil
	}
	last := unendedTrialOf(l.earlier[key.subject], pb.TrialInput_LINGERING_INPUT, key.suspect)
	note := &pb.Trial{
		Subject: key.subject, Input: pb.TrialInput_LINGERING_INPUT, Suspect: key.suspect, SetAsideUnixMs: h.clock.Now().UnixMilli(),
		Id: rand.Uint64(), Count: last.GetCount() + 1, Hosts: []*tesselv1.Host{h.self}, Builds: h.buildsAfter(last),
	}
	if note.Builds == nil && h.build != "" {
		note.Builds = []string{h.build} // The shard may count it after a trial that this host has not seen.
	}
	if l.running == nil {
		l.running = map[lingerer]*lingerTrial{}
	}
	l.running[key] = &lingerTrial{note, 1}
	return note
}

// leave returns the trial's note if that was its last goroutine, and otherwise nil.
func (l *lingering) leave(key lingerer) *pb.Trial {
	l.mu.Lock()
	defer l.mu.Unlock()
	trial := l.running[key]
	if trial.goroutines--; trial.goroutines > 0 {
		return nil
	}
	delete(l.running, key)
	if earlier, found := l.earlier[key.subject]; found {
		l.earlier[key.subject] = slices.DeleteFunc(earlier, func(t *pb.Trial) bool { return t.Suspect == key.suspect })
	}
	return trial.note
}

// lingeringRest says how long a suspect must still wait, if some of its deaths are excused.
func (t *table) lingeringRest(subject string, suspect uint64, excused uint32) (deaths uint32, left time.Duration) {
	h, l := t.host, &t.lingering
	if h.provisional != nil {
		return h.provisional.RestOfCall(suspect, excused)
	}
	if !l.known.Load() {
		return 0, 0
	}
	l.mu.Lock()
	last := unendedTrialOf(l.earlier[subject], pb.TrialInput_LINGERING_INPUT, suspect).CloneVT()
	l.mu.Unlock()
	if deaths = last.Deaths(); deaths < limits.Trials+excused || !slices.Contains(last.Builds, h.build) {
		return deaths, 0
	}
	last.Survivors += excused
	began := time.UnixMilli(last.SetAsideUnixMs)
	return deaths, last.NextTry().Sub(began) - h.clock.Now().Sub(began).Abs()
}

// barLingering returns nil, or a failure to stand in for code that rests on a server or a worker.
func (t *table) barLingering(subject string, suspect uint64) *tesselv1.Refusal {
	deaths, left := t.lingeringRest(subject, suspect, 0)
	if left <= 0 {
		return nil
	}
	return refusal.New(refusal.HandlerHung, "the code did not return before its process died, %d times in a row; this build does not run it again for %v", deaths, left.Round(time.Second))
}
