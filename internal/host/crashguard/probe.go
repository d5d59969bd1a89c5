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
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	// mostProbes may run at once after one death, and each further death divides that by probesNarrowBy.
	mostProbes, probesNarrowBy = 256, 16
	// DeathsInCompany is how many a request can have from one kill: the one that its count went on from, and that of its company.
	DeathsInCompany = 2
	// AloneFor bounds how long one probe keeps others waiting, as its shard may be out of reach.
	AloneFor = time.Second
	// steadyWrite is how soon a steady shard saves a command. Each miss doubles it, so that a site which is always slow gets its probes.
	steadyWrite = 100 * time.Millisecond
	// keptBuilds bounds the builds that a subject is known to have killed.
	keptBuilds = 8
)

// probeBackoff comes before a probe that follows a death, by their number.
var probeBackoff = syncx.Backoff{First: 500 * time.Millisecond, Last: 2 * time.Second}

// Probe is a run of a subject's code in which a death would be counted.
type Probe struct {
	Note *pb.Trial
	// Company holds the notes of other requests, which differ only in their suspects.
	Company []*pb.Trial
	// Local means that the shard has no note of it.
	Local bool
	// Unmark does not block.
	Unmark func()

	// last is the unended one that it goes on from, or nil. pause says that it waits after that one's death.
	last  *pb.Trial
	pause bool
	// makeWay lets the host's next probe begin.
	makeWay func()
}

// Covers reports whether a death in this input would be counted.
func (p *Probe) Covers(input pb.TrialInput, suspect uint64) bool {
	return p.Note.Input == input && (p.Note.Suspect == suspect || UnendedOf(p.Company, input, suspect) != nil)
}

// Local returns a first probe whose handlers may run at once, or nil if its note must be saved.
func (g *Guard) Local(note *pb.Trial) *Probe {
	if unmark := g.Mark(note.Subject, note.Input); unmark != nil {
		return &Probe{Note: note, Local: true, Unmark: unmark}
	}
	return nil
}

// NewProbe completes a note that follows the last, which may be nil. It starts nothing.
func (s *Shard) NewProbe(note, last *pb.Trial, company []uint64, pause bool) *Probe {
	note.Id, note.Count, note.Hosts = rand.Uint64(), last.GetCount()+1, []*tesselv1.Host{s.Self}
	note.Builds, note.Alibis = s.buildsAfter(last), last.GetAlibis()
	// A failover has thousands of first probes, so those leave no mark.
	if last.GetCount() > 0 && s.disk.MarkProbe != nil {
		note.Marking = []uint64{s.Self.Boot}
	}
	p := &Probe{Note: note, Unmark: func() {}, last: last, pause: pause, makeWay: func() {}}
	for _, suspect := range company {
		other := note.CloneVT()
		other.Suspect = suspect
		p.Company = append(p.Company, other)
	}
	return p
}

// Begin calls saved once a new probe's handlers may run, unless the host closes first. It does not wait.
func (s *Shard) Begin(p *Probe, saved func()) {
	if p.last.GetCount() == 0 {
		s.noteAll(p, pb.TrialStage_TRIAL_BEGUN, saved)
		return
	}
	s.Goroutines.Go(func() {
		if deaths := p.last.Deaths(); deaths > 0 {
			if p.makeWay = s.awaitRoom(deaths, len(p.Company), p.pause); p.makeWay == nil {
				return
			}
			if p.pause {
				s.Log.Warn("an earlier host may have died in this subject's handlers, so they now run on trial", "subject", p.Note.Subject, "deaths", deaths)
			}
		}
		noted := make(chan bool, 1)
		s.noteAll(p, pb.TrialStage_TRIAL_BEGUN, func() { noted <- true })
		if base.Await(s.Ctx, noted) {
			s.mark(p)
			saved()
		}
	})
}

// Conclude says that a probe's handlers have returned.
func (s *Shard) Conclude(ended *Probe) { s.Finish(ended, pb.TrialStage_TRIAL_ENDED) }

// Finish ends a probe, and clears or keeps its count.
func (s *Shard) Finish(ended *Probe, how pb.TrialStage) {
	if ended.Unmark(); !ended.Local {
		s.noteAll(ended, how, ended.makeWay)
	}
}

// WithdrawAll keeps a planned stop from counting as a death.
func (s *Shard) WithdrawAll() {
	for note := range s.open.Range {
		s.open.Delete(note)
		s.Note(note.(*pb.Trial), pb.TrialStage_TRIAL_WITHDRAWN, func() {})
	}
}

// Quarantine refuses a subject that has killed this build too often, until its next try is due, and has its shard show that.
func (s *Shard) Quarantine(image *pb.Image) *tesselv1.Refusal {
	for _, last := range image.Trials {
		if last.Input == pb.TrialInput_PERFORMER_INPUT || last.Deaths() < limits.Trials || !slices.Contains(last.Builds, s.Build) {
			continue
		}
		now := s.Clock.Now()
		if last.Stage != pb.TrialStage_TRIAL_SET_ASIDE {
			last.SetAsideUnixMs = now.UnixMilli()
			s.Note(last, pb.TrialStage_TRIAL_SET_ASIDE, func() {})
		} else if last.TryDue(now) {
			continue
		}
		// The host looks again only after the refusal's wait, which must not outlast the rest.
		refused := shard.SetAside(last)
		if rest := last.NextTry().Sub(now); rest > 0 && rest < refused.RetryAfter() {
			refused.RetryAfterMs = uint32(rest.Milliseconds()) + 1
		}
		return refused
	}
	return nil
}

// Note has the shard save a stage of one note, and then calls then.
func (s *Shard) Note(note *pb.Trial, stage pb.TrialStage, then func()) {
	note = note.CloneVT()
	note.Stage = stage
	// A note that is refused came from a stale image. It is no reason to hold the subject up.
	s.Submit(&pb.Command{Command: &pb.Command_Trial{Trial: note}}, func(*pb.Result) { then() })
}

// noteAll gives a probe's notes a stage, and calls then once all are saved.
func (s *Shard) noteAll(of *Probe, stage pb.TrialStage, then func()) {
	var left atomic.Int32
	left.Store(int32(1 + len(of.Company)))
	noted := func() {
		if left.Add(-1) == 0 {
			then()
		}
	}
	for _, note := range append([]*pb.Trial{of.Note}, of.Company...) {
		if stage == pb.TrialStage_TRIAL_BEGUN {
			s.open.Store(note, nil)
		} else {
			s.open.Delete(note)
		}
		s.Note(note, stage, noted)
	}
}

// buildsAfter gives the builds of the probe that follows another, which may be nil.
func (s *Shard) buildsAfter(last *pb.Trial) []string {
	if last.Deaths() == 0 {
		return nil
	}
	builds := append(slices.DeleteFunc(slices.Clone(last.Builds), func(build string) bool { return build == s.Build }), s.Build)
	return builds[max(len(builds)-keptBuilds, 0):]
}

// mark lets the probe go on if the disk fails it: a deadly handler then costs one more process.
func (s *Shard) mark(p *Probe) {
	if s.disk.MarkProbe == nil {
		return
	}
	warn := func(err error) {
		if err != nil {
			s.Log.Warn("the disk did not keep a trial's mark", "subject", p.Note.Subject, "error", err)
		}
	}
	unmark, err := s.disk.MarkProbe(s.Self.Boot, p.Note.Id)
	warn(err)
	if unmark != nil {
		p.Unmark = func() { s.Goroutines.Go(func() { warn(unmark()) }) }
	}
}

// awaitRoom returns once any pause has passed, and few enough other probes run. After a second death the
// shard must also be steady, which those that share a pause find out once. It returns nil if the host closes first.
func (s *Shard) awaitRoom(deaths uint32, company int, pause bool) (makeWay func()) {
	share := int64(1 + company)
	for range deaths - 1 {
		share = min(share*probesNarrowBy, mostProbes)
	}
	for quick := steadyWrite; !pause || syncx.Sleep(s.Ctx, probeBackoff.After(int(deaths))); quick, pause = min(2*quick, AloneFor), true {
		if s.room.Acquire(s.Ctx, share) != nil {
			return nil
		}
		makeWay = sync.OnceFunc(func() { s.room.Release(share) })
		alone := time.AfterFunc(AloneFor, makeWay)
		steady := deaths == 1 || deaths == DeathsInCompany && !pause || s.savesWithin(quick)
		if alone.Stop() && steady {
			time.AfterFunc(AloneFor, makeWay)
			return makeWay
		}
		makeWay()
	}
	return nil
}

// savesWithin times a command. A read would not do: it needs no disk, and a probe's note stands for as long as two writes take.
func (s *Shard) savesWithin(span time.Duration) bool {
	asked := s.Clock.Uptime()
	return s.Confirm(s.Ctx, &pb.Confirm{Run: s.Run.Load()}) != nil && s.Clock.Uptime()-asked <= span
}
